// A node on a copy of another region's bucket joins the original cluster while the original's node cannot read its heartbeat.
import { checkJoinDuringReadOutage } from "../support/copied_bucket.js";

await checkJoinDuringReadOutage("eu");
