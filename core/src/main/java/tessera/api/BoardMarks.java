package tessera.api;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A board's labels, and whether it is deleted. They are replicated beside its state, and are no
 * part of its {@code seq} or its hash.
 *
 * @param revision counts the changes. Each change names the revision that it makes, so a late copy
 *     of it has no effect
 */
public record BoardMarks(
    long revision, Map<String, String> labels, BoardMarks.Condition condition) {
  public static final BoardMarks NONE = new BoardMarks(0, Map.of(), Condition.PRESENT);

  public static final int MAX_LABELS = 16;
  public static final int MAX_NAME_BYTES = 64;
  public static final int MAX_VALUE_BYTES = 255;

  private static final int LABEL_BYTES = 128;

  /** How far a board's deletion has come. */
  public enum Condition {
    PRESENT,
    DELETED,
    /** It has stayed deleted for its whole retention. It cannot come back, and will be purged. */
    EXPIRED
  }

  public BoardMarks {
    labels = labels.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(labels));
  }

  public boolean isDeleted() {
    return condition != Condition.PRESENT;
  }

  /** Returns the next revision, with these labels. */
  public BoardMarks then(Map<String, String> otherLabels) {
    return new BoardMarks(revision + 1, otherLabels, condition);
  }

  /** Returns the next revision, in this condition. */
  public BoardMarks then(Condition other) {
    return new BoardMarks(revision + 1, labels, other);
  }

  public boolean mayBecome(BoardMarks next) {
    return next.revision == revision + 1 && condition != Condition.EXPIRED;
  }

  /** Compares all but the revisions. */
  public boolean saysSameAs(BoardMarks other) {
    return condition == other.condition && labels.equals(other.labels);
  }

  /** Estimates the heap that the labels take. */
  public static int heapBytesOf(Map<String, String> labels) {
    return labels.entrySet().stream()
        .mapToInt(label -> LABEL_BYTES + 2 * (label.getKey().length() + label.getValue().length()))
        .sum();
  }

  public static BoardMarks read(Decoder in) {
    return new BoardMarks(in.number(), readLabels(in), in.choice(Condition.values()));
  }

  public void write(Encoder out) {
    writeLabels(labels, out.number(revision));
    out.choice(condition);
  }

  public byte[] toBytes() {
    var out = new Encoder();
    write(out);
    return out.toBytes();
  }

  static Map<String, String> readLabels(Decoder in) {
    var labels = new TreeMap<String, String>();
    in.list(from -> Map.entry(from.string(), from.string()))
        .forEach(label -> labels.put(label.getKey(), label.getValue()));
    return labels;
  }

  static void writeLabels(Map<String, String> labels, Encoder out) {
    out.list(
        new TreeMap<>(labels).entrySet(),
        (label, to) -> to.string(label.getKey()).string(label.getValue()));
  }
}
