import type { Connection } from "./connection.js";

/** Coalesces acks, and remembers them for a node that crashed before it reported them to their shards. */
export class AckTable {
  readonly #sequences = new Map<string, number>();
  #unsentGroups = new Set<string>();

  recordAck(group: string, sequence: number): void {
    if (sequence > (this.#sequences.get(group) ?? 0)) {
      this.#sequences.set(group, sequence);
      this.#unsentGroups.add(group);
    }
  }

  markAllUnsent(): void {
    this.#unsentGroups = new Set(this.#sequences.keys());
  }

  writeAcks(connection: Connection): void {
    for (const group of this.#unsentGroups) {
      connection.writeFrame(JSON.stringify({ op: "ack", group, sequence: this.#sequences.get(group) }));
    }
    this.#unsentGroups.clear();
  }
}
