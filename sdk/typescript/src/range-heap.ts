export type SequenceRange = readonly [first: number, last: number];

/** A binary min-heap of ranges by their first sequence. The ranges may overlap. */
export class RangeHeap {
  readonly #ranges: SequenceRange[] = [];

  pushRange(range: SequenceRange): void {
    let index = this.#ranges.length;
    for (; index > 0; index = (index - 1) >> 1) {
      const parent = this.#ranges[(index - 1) >> 1];
      if (parent === undefined || parent[0] <= range[0]) break;
      this.#ranges[index] = parent;
    }
    this.#ranges[index] = range;
  }

  /** Removes and returns the lowest range, unless it starts after `maxFirstSequence`. */
  popRange(maxFirstSequence: number): SequenceRange | undefined {
    const ranges = this.#ranges;
    const lowest = ranges[0];
    if (lowest === undefined || lowest[0] > maxFirstSequence) return undefined;
    const last = ranges.pop();
    if (last === undefined || ranges.length === 0) return lowest;
    const getKey = (index: number) => ranges[index]?.[0] ?? Infinity;
    let index = 0;
    for (;;) {
      const childIndex = 2 * index + (getKey(2 * index + 2) < getKey(2 * index + 1) ? 2 : 1);
      const child = ranges[childIndex];
      if (child === undefined || child[0] >= last[0]) break;
      ranges[index] = child;
      index = childIndex;
    }
    ranges[index] = last;
    return lowest;
  }
}
