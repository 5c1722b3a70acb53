package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A view number and a position, which together identify an entry in a group's order. Each view has
 * one sequence of entries, so two logs that contain the same viewstamp agree on everything before
 * it. Viewstamps are compared by view and then by position.
 */
public record Viewstamp(long view, long position) implements Comparable<Viewstamp> {
  static Viewstamp read(Decoder in) {
    return new Viewstamp(in.number(), in.number());
  }

  void write(Encoder out) {
    out.number(view).number(position);
  }

  @Override
  public int compareTo(Viewstamp other) {
    return view != other.view
        ? Long.compare(view, other.view)
        : Long.compare(position, other.position);
  }
}
