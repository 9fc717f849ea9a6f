// A primary that resumes after a takeover must serve no stale linearizable read, although all its clocks stood still and the
// request carries no time. CONTROL=1 lets the clocks count the pause.
import { checkResumedPrimary } from "../support/hidden_pause.js";

await checkResumedPrimary({ pausesWallClock: true, sendsRequestTime: false });
