// The close frame follows more bytes than a resumed node reads ahead. CONTROL=1 sends small values.
process.env.VALUE_BYTES = "500000";
await import("../slow/client-62-paused-node-executes-writes-before-close-frame.js");
