// A paused owner's idle stream has lost its trim mark and its marker, and no heartbeat names it, so the purge of its database's
// damaged manifest cannot seal it. After the name is reused, the owner must neither return purged rows nor acknowledge a write.
// CONTROL=1 keeps both objects.
// Bug id: ops-70.
import { checkUnlistedStream } from "../support/unlisted_stream.js";

await checkUnlistedStream();
