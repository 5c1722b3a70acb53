package tessera.board.machine;

import java.util.function.IntToLongFunction;

/** Finds the least of some numbers as they change. It is a tournament tree in one array. */
final class MinimumTree {
  /** The numbers fill the second half. Each other node has the lesser of its two children. */
  private final long[] nodes;

  /** The count must be a power of two. */
  MinimumTree(int count, IntToLongFunction numbers) {
    nodes = new long[2 * count];
    for (int node = nodes.length - 1; node > 0; node--) {
      nodes[node] = node >= count ? numbers.applyAsLong(node - count) : lesserBelow(node);
    }
  }

  long least() {
    return nodes[1];
  }

  int indexOfLeast() {
    int node = 1;
    while (node < nodes.length / 2) {
      node = nodes[2 * node] == nodes[node] ? 2 * node : 2 * node + 1;
    }
    return node - nodes.length / 2;
  }

  void set(int index, long number) {
    nodes[nodes.length / 2 + index] = number;
    for (int node = (nodes.length / 2 + index) / 2; node > 0; node /= 2) {
      nodes[node] = lesserBelow(node);
    }
  }

  private long lesserBelow(int node) {
    return Math.min(nodes[2 * node], nodes[2 * node + 1]);
  }
}
