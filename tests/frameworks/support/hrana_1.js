// @libsql/client 0.1 uses the same two endpoints as Python's libsql-client. package.json overrides
// its @libsql/isomorphic-fetch, whose version 0.1 hangs at a large response from any server.
export { createClient as createHrana1Client } from "hrana-1-client/http";
