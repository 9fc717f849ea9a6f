// A primary that resumes after a takeover must serve no stale linearizable read to a request that carries its sender's time,
// although all its clocks stood still. CONTROL=1 lets the clocks count the pause.
// Bug id: known-22.
import { checkResumedPrimary } from "../support/hidden_pause.js";

await checkResumedPrimary({ pausesWallClock: true, sendsRequestTime: true });
