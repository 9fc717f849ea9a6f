// A node on a copy of the bucket must not join the original cluster while the original's node cannot read its heartbeat.
// Bug id: ops-02.
import { checkJoinDuringReadOutage } from "../support/copied_bucket.js";

await checkJoinDuringReadOutage("us");
