package wire

// FlagCold says that the sender has files to replay before it could lead them well. It is only
// advice, which a build that does not know it ignores.
const FlagCold Flags = 1 << 27

// FlagHeldUp says that the sender has lately been kept from its CPU. It is advice too, and needs format.Fourth.
const FlagHeldUp Flags = 1 << 28

// FlagWarming says that the sender is catching up, or is the heir of busy databases whose pages it has yet to read.
// It is advice too, and needs format.Fourth.
const FlagWarming Flags = 1 << 29
