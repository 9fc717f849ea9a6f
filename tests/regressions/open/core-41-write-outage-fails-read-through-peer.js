// While a bucket refuses PUTs, a read through the owner's regional peer gets 503 in about a quarter of the runs.
process.env.EVERY_NODE = "1";
await import("../slow/core-30-write-outage-of-one-bucket-stops-reads.js");
