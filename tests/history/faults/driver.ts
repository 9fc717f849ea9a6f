import { setTimeout as sleep } from "node:timers/promises";
import { groupByKeys } from "../checker/timeline.js";
import { type Random, waitUntil } from "../support.js";
import { type Cluster, getRegion, queryAdminApi } from "./cluster.js";
import type { TrafficFilter } from "./network.js";
import type { ServerProcess } from "./server-process.js";

const TAKEOVER_TIMEOUT_MS = 20_000;
const MAX_TARGET_COUNT = 3;

/** The node that a fault applies to, and a database that it owned when it was selected. */
export interface Target {
  node: ServerProcess;
  database: string;
}

/** Injects a fault, and ends it before it returns. */
export type Fault = (driver: FaultDriver, target: Target) => Promise<void>;

/** Runs faults one after another. It knows nothing of the workload but its database names. */
export class FaultDriver {
  takeoverCount = 0;
  /** Describes each takeover that `progress` promises, and that missed its timeout. */
  readonly missedTakeovers: string[] = [];
  /** Runs environment faults beside those of this driver. */
  concurrentDriver?: FaultDriver;
  /** Partitions that matched no connection. */
  ineffectivePartitionCount = 0;
  /** Targets whose node was not the reported owner when `waitForTakeover` began. */
  private readonly staleTargets = new WeakSet<Target>();
  private lastAction: Promise<unknown> = Promise.resolve();

  constructor(
    readonly cluster: Cluster,
    readonly random: Random,
    private readonly databases: string[],
    private readonly logEvent: (message: string) => void,
  ) {}

  /** Runs each of `faults` once in a random order, and repeats them until `durationMs` has passed. */
  async runFaults(faults: [string, Fault][], durationMs: number): Promise<void> {
    const deadline = performance.now() + durationMs;
    for (let round = 0; faults.length > 0; round++) {
      for (const [name, injectFault] of this.random.drawPermutation(faults)) {
        await sleep(1500 + this.random.drawInteger(1500));
        if (round > 0 && performance.now() > deadline) return;
        await this.runExclusively(() => this.runFault(name, injectFault));
      }
    }
  }

  /** The range includes times below and above the lease duration and the failure timeout. */
  readonly waitRandomTime = (): Promise<void> => sleep(500 + this.random.drawInteger(5000));

  /**
   * Waits until another node owns the database of `target`, whose node must be unresponsive. If the
   * timeout passes outside the assumptions of `progress`, it restores them and waits once more.
   */
  async waitForTakeover(target: Target): Promise<void> {
    const { node, database } = target;
    const peers = this.cluster.nodes.filter((peer) => peer !== node);
    const startTime = performance.now();
    const isStale = (await this.findOwner(database, peers)) !== node;
    if (isStale) this.staleTargets.add(target);
    // The workload can move the database to another region during the wait.
    const regions = new Set([getRegion(node.name)]);
    const hasNewOwner = async () => {
      const status = await this.queryStatus(database, peers);
      if (status) regions.add(status.primary_region);
      return peers.some(({ name }) => name === status?.owner);
    };
    const waitForOwner = () => waitUntil(hasNewOwner, TAKEOVER_TIMEOUT_MS);
    const hasOwner =
      (await waitForOwner()) ||
      (!this.isTakeoverPromised(peers, regions) &&
        (await this.restoreAssumptions(peers, waitForOwner)));
    const description = `database=${database} node=${node.name} after ${Math.round(performance.now() - startTime)} ms`;
    if (!hasOwner) {
      this.missedTakeovers.push(description);
      this.logEvent(`no takeover ${description}`);
    } else if (!isStale) {
      this.takeoverCount++;
      this.logEvent(`takeover ${description}`);
    }
  }

  async blockTraffic(filter: TrafficFilter, action = this.waitRandomTime): Promise<void> {
    if (!(await this.cluster.network.blockTraffic(filter, action)))
      this.ineffectivePartitionCount++;
  }

  /** A sleep or move can make the target stale. Until the first takeover, the fault then repeats. */
  private async runFault(name: string, injectFault: Fault): Promise<void> {
    for (let targetCount = 0; targetCount < MAX_TARGET_COUNT; targetCount++) {
      const target = await this.selectTarget();
      this.logEvent(`begin ${name} node=${target.node.name} database=${target.database}`);
      await injectFault(this, target);
      this.logEvent(`end ${name}`);
      if (this.takeoverCount > 0 || !this.staleTargets.has(target)) return;
    }
  }

  /** Only the clocks of `primaryRegions` count, unless one of those regions needs a substitute. */
  private isTakeoverPromised(peers: ServerProcess[], primaryRegions: Set<string>): boolean {
    const needsSubstitute = [...primaryRegions].some(
      (region) => !peers.some(({ name, isRunning }) => isRunning && getRegion(name) === region),
    );
    const successors = peers.filter(
      ({ name }) => needsSubstitute || primaryRegions.has(getRegion(name)),
    );
    return !this.concurrentDriver && this.selectClocksToCorrect(successors).length === 0;
  }

  /** Runs `action` without a concurrent fault, and with a usable clock in each region of `peers`. */
  private async restoreAssumptions<T>(
    peers: ServerProcess[],
    action: () => Promise<T>,
  ): Promise<T> {
    const runWithCorrectClocks = async () => {
      const offsets = this.selectClocksToCorrect(peers).map(
        (peer) => [peer, peer.clockOffsetSeconds] as const,
      );
      this.logEvent(`assumptions restored clocks=${offsets.map(([{ name }]) => name).join()}`);
      for (const [peer] of offsets) peer.setClockOffset(this.cluster.store.clockOffsetSeconds);
      const result = await action();
      for (const [peer, offsetSeconds] of offsets) peer.setClockOffset(offsetSeconds);
      return result;
    };
    return this.concurrentDriver?.runExclusively(runWithCorrectClocks) ?? runWithCorrectClocks();
  }

  /** Returns one of `nodes` for each region in which all of them are ahead of the store. */
  private selectClocksToCorrect(nodes: ServerProcess[]): ServerProcess[] {
    const isAhead = (node: ServerProcess) =>
      node.clockOffsetSeconds > this.cluster.store.clockOffsetSeconds;
    return [...groupByKeys(nodes, ({ name }) => [getRegion(name)]).values()]
      .filter((regionNodes) => regionNodes.every(isAhead))
      .flatMap((regionNodes) => regionNodes.slice(0, 1));
  }

  /** Runs `action` after the running fault of this driver, and before its next one. */
  private runExclusively<T>(action: () => Promise<T>): Promise<T> {
    const result = this.lastAction.then(action);
    this.lastAction = result;
    return result;
  }

  private async selectTarget(): Promise<Target> {
    const database = this.random.drawElement(this.databases);
    let node = this.random.drawElement(this.cluster.nodes);
    await waitUntil(async () => {
      const owner = await this.findOwner(database, this.cluster.nodes);
      node = owner ?? node;
      return owner !== undefined;
    }, 5000);
    return { node, database };
  }

  private async findOwner(database: string, observers: ServerProcess[]) {
    const status = await this.queryStatus(database, observers);
    return this.cluster.nodes.find(({ name }) => name === status?.owner);
  }

  private queryStatus(database: string, observers: ServerProcess[]) {
    const queries = observers.map(async (observer) => {
      const status = await queryAdminApi<{ owner: string | null; primary_region: string }>(
        observer,
        `databases/${database}`,
      );
      if (!status) throw new Error(`${observer.name} returned no status`);
      return status;
    });
    return Promise.any(queries).catch(() => undefined);
  }
}
