// Commits of 1 MB have five times their rate for 40 s, which is twice what the uplink of eight nodes carries.
// The flushes of those commits then fill the uplink.
// The bug is present if commits fail or take seconds in each 5 s from 5 to 20 s later. CONTROL=1 omits the overload.
Object.assign(process.env, { BURST_SECONDS: 40, LOAD_FRACTION: 0.4, AFTER_WINDOW_COUNT: 4 });
await import("../overload/burst-of-large-commits-drains.manual.js");
