package watch

const KeysMax = watchKeysMax

func (ws *Watches) EntriesRead() int64 { return ws.entriesRead.Load() }
