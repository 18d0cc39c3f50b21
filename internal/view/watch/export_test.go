package watch

const KeysMax = watchKeysMax
