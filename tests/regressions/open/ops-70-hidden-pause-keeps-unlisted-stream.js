// The purge of a damaged manifest cannot seal a stream that has lost its trim mark and its marker. If the owner's clocks miss its
// pause, it then returns purged rows and acknowledges a write that is lost. CONTROL=1 keeps both objects and lets the clocks run.
import { checkUnlistedStream } from "../support/unlisted_stream.js";

await checkUnlistedStream({ hidesPause: true });
