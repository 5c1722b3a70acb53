package tessera.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * An edit's unique id. The order of ids breaks ties between equal timestamps, in the same way on
 * every board.
 *
 * <p>Every replica reads, looks up and writes each edit's id, and few need its strings. So the
 * subject and the client stay encoded, as an {@link Author}.
 */
@JsonPropertyOrder({"subject", "client", "n"})
public final class EditId implements Comparable<EditId> {
  private final byte[] author;
  private final int authorHash;
  private final long n;

  @JsonCreator
  public EditId(
      @JsonProperty("subject") String subject,
      @JsonProperty("client") String client,
      @JsonProperty("n") long n) {
    this(Author.of(subject, client), n);
  }

  private EditId(byte[] author, long n) {
    this.author = author;
    this.authorHash = Author.hashOf(author);
    this.n = n;
  }

  public static EditId read(Decoder in) {
    return new EditId(Author.read(in), in.number());
  }

  public void write(Encoder out) {
    out.raw(author, 0, author.length).number(n);
  }

  @JsonProperty
  public String subject() {
    return Author.subjectOf(author);
  }

  @JsonProperty
  public String client() {
    return Author.clientOf(author);
  }

  @JsonProperty
  public long n() {
    return n;
  }

  /** Returns an array that nobody may change. */
  public byte[] author() {
    return author;
  }

  public int authorHash() {
    return authorHash;
  }

  @Override
  public int compareTo(EditId other) {
    int order = Author.compare(author, other.author);
    return order != 0 ? order : Long.compare(n, other.n);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EditId id && n == id.n && Arrays.equals(author, id.author);
  }

  @Override
  public int hashCode() {
    return hashOf(authorHash, n);
  }

  public static int hashOf(int authorHash, long n) {
    return authorHash + (int) ((n * 0x9e3779b97f4a7c15L) >>> Integer.SIZE);
  }

  @Override
  public String toString() {
    return "EditId[subject=" + subject() + ", client=" + client() + ", n=" + n + "]";
  }
}
