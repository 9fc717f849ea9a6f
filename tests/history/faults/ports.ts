import { randomInt } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";

const EPHEMERAL_RANGE_PATH = "/proc/sys/net/ipv4/ip_local_port_range";

/** Returns the unprivileged ports outside `ephemeralRange`, the text of EPHEMERAL_RANGE_PATH. */
export function listNonEphemeralPorts(ephemeralRange: string): number[] {
  const [firstPort, lastPort] = ephemeralRange.trim().split(/\s+/).map(Number) as [number, number];
  const ports = [];
  for (let port = 1024; port <= 65_535; port++) {
    if (port < firstPort || port > lastPort) ports.push(port);
  }
  if (ports.length === 0) {
    throw new Error(`${EPHEMERAL_RANGE_PATH} (${firstPort} to ${lastPort}) leaves no server port`);
  }
  return ports;
}

const allocatedPorts = new Set<number>();

/** The port is outside the ephemeral range, so no connection takes it while its server restarts. */
export async function allocatePort(): Promise<number> {
  const [firstPort = 0, lastPort = Infinity] = process.env.PORT_RANGE?.split("-").map(Number) ?? [];
  const ports = listNonEphemeralPorts(readFileSync(EPHEMERAL_RANGE_PATH, "utf8")).filter(
    (port) => port >= firstPort && port <= lastPort,
  );
  const port = ports[randomInt(ports.length)]!;
  if (allocatedPorts.has(port)) return allocatePort();
  allocatedPorts.add(port);
  const server = createServer().listen(port, "127.0.0.1");
  try {
    await once(server, "listening");
  } catch {
    return allocatePort();
  }
  await once(server.close(), "close");
  return port;
}
