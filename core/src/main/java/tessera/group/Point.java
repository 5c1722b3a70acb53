package tessera.group;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A place in a group's order. Each view has one sequence of entries, so two logs that share a point
 * agree on everything before it. The greater point has the later view, or else is further on.
 */
record Point(long view, long position) implements Comparable<Point> {
  static Point read(Decoder in) {
    return new Point(in.number(), in.number());
  }

  void write(Encoder out) {
    out.number(view).number(position);
  }

  @Override
  public int compareTo(Point other) {
    return view != other.view
        ? Long.compare(view, other.view)
        : Long.compare(position, other.position);
  }
}
