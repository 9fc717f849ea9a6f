// The close frame follows 5 MB of writes that waited for a paused node. CONTROL=1 sends small values.
process.env.VALUE_BYTES = "500000";
await import("./client-62-paused-node-executes-writes-before-close-frame.js");
