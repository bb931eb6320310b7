package wire

// FlagCold says that the sender has files to replay or read before it could lead them well. It is only
// advice, which a build that does not know it ignores.
const FlagCold Flags = 1 << 27
