import { randomInt } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";

const EPHEMERAL_RANGE_PATH = "/proc/sys/net/ipv4/ip_local_port_range";
// fetch() refuses to connect to some of the ports up to 10080.
const MIN_PORT = 10_081;

/** Returns the ports from MIN_PORT outside `ephemeralRange`, the text of EPHEMERAL_RANGE_PATH. */
export function listNonEphemeralPorts(ephemeralRange: string): number[] {
  const [firstPort, lastPort] = ephemeralRange.trim().split(/\s+/).map(Number) as [number, number];
  const ports = [];
  for (let port = MIN_PORT; port <= 65_535; port++) {
    if (port < firstPort || port > lastPort) ports.push(port);
  }
  if (ports.length === 0) {
    throw new Error(`${EPHEMERAL_RANGE_PATH} (${firstPort} to ${lastPort}) leaves no server port`);
  }
  return ports;
}

/**
 * Nothing else takes the port while its server starts or restarts: it is outside the ephemeral
 * range, and an abstract Unix socket reserves it among all tests until this process exits.
 */
export async function allocatePort(): Promise<number> {
  const [firstPort = 0, lastPort = Infinity] = process.env.PORT_RANGE?.split("-").map(Number) ?? [];
  const ports = listNonEphemeralPorts(readFileSync(EPHEMERAL_RANGE_PATH, "utf8")).filter(
    (port) => port >= firstPort && port <= lastPort,
  );
  const port = ports[randomInt(ports.length)]!;
  const server = createServer();
  try {
    await once(createServer().listen(`\0wakedb-test-port-${port}`).unref(), "listening");
    await once(server.listen(port, "127.0.0.1"), "listening");
  } catch {
    return allocatePort();
  }
  await once(server.close(), "close");
  return port;
}
