package tessera.api;

import java.util.Comparator;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * An edit's unique id. The order of ids breaks ties between equal timestamps, in the same way on
 * every board.
 */
public record EditId(String subject, String client, long n) implements Comparable<EditId> {
  private static final Comparator<EditId> ORDER =
      Comparator.comparing(EditId::client)
          .thenComparing(EditId::subject)
          .thenComparingLong(EditId::n);

  public static EditId read(Decoder in) {
    return new EditId(in.string(), in.string(), in.number());
  }

  public void write(Encoder out) {
    out.string(subject).string(client).number(n);
  }

  @Override
  public int compareTo(EditId other) {
    return ORDER.compare(this, other);
  }
}
