// The close frame follows 5 MB of writes that waited for a paused node. CONTROL=1 sends small values.
// Bug id: client-62.
process.env.VALUE_BYTES = "500000";
await import("./pause-drops-writes-before-close-frame.slow.js");
