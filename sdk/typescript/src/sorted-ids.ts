// An ordered set of request ids.

/** Ids are mostly added at the end and removed at the start, where an array is fastest. */
export class SortedIds {
  /** Ascending. Only `setMembership` changes it. */
  readonly ids: number[] = [];

  get first(): number | undefined {
    return this.ids[0];
  }

  /** Adds or removes `id`. */
  setMembership(id: number, isMember: boolean): void {
    const index = this.countBelow(id);
    if (isMember === (this.ids[index] === id)) return;
    if (isMember) this.ids.splice(index, 0, id);
    else if (index === 0) this.ids.shift();
    else this.ids.splice(index, 1);
  }

  findBefore(id: number): number | undefined {
    return this.ids[this.countBelow(id) - 1];
  }

  findAfter(id: number): number | undefined {
    return this.ids[this.countBelow(id + 1)];
  }

  private countBelow(id: number): number {
    let [low, high] = [0, this.ids.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if ((this.ids[middle] as number) < id) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
