package tessera.api;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * An edit's unique id. The order of ids breaks ties between equal timestamps, in the same way on
 * every board.
 */
public record EditId(String subject, String client, long n) implements Comparable<EditId> {
  public static EditId read(Decoder in) {
    return new EditId(in.string(), in.string(), in.number());
  }

  public void write(Encoder out) {
    out.string(subject).string(client).number(n);
  }

  @Override
  public int compareTo(EditId other) {
    int order = client.compareTo(other.client);
    if (order == 0) {
      order = subject.compareTo(other.subject);
    }
    return order != 0 ? order : Long.compare(n, other.n);
  }
}
