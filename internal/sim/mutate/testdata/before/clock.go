package before

func Covers(clock, dot int) bool { return dot <= clock }

func Follows(clock, dot int) bool { return dot == clock+1 }
