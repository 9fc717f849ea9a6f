import type { Read, State, Write } from "../history.js";

/** A successful read or an acknowledged write. */
export type Observation = (Read | Write) & { state: State };

/** Finds the newest state that a set of operations had returned by a given time. */
export class Timeline {
  /** Increasing in both `end` and `state.length`. */
  private readonly maxima: Observation[] = [];

  constructor(observations: Observation[]) {
    for (const observation of [...observations].sort((left, right) => left.end - right.end)) {
      if (observation.state.length > (this.maxima.at(-1)?.state.length ?? -1)) {
        this.maxima.push(observation);
      }
    }
  }

  findNewestBefore(time: number): Observation | undefined {
    let low = 0;
    let high = this.maxima.length;
    while (low < high) {
      const middle = (low + high) >> 1;
      if ((this.maxima[middle]?.end ?? Infinity) < time) low = middle + 1;
      else high = middle;
    }
    return this.maxima[low - 1];
  }
}

/** Adds each element to the group of each of its defined keys. */
export function groupByKeys<T>(
  elements: T[],
  getKeys: (element: T) => (string | undefined)[],
): Map<string, T[]> {
  const groups = new Map<string, T[]>();
  for (const element of elements) {
    for (const key of getKeys(element)) {
      if (key === undefined) continue;
      const group = groups.get(key);
      if (group) group.push(element);
      else groups.set(key, [element]);
    }
  }
  return groups;
}
