package tessera.base;

/** A server's name, which outlasts its restarts and its disk. */
public record ServerId(String name) implements Comparable<ServerId> {
  /** A server holds the same few names some hundred thousand times, and compares them all day. */
  public ServerId {
    name = name.intern();
  }

  public static ServerId read(Decoder in) {
    return new ServerId(in.string());
  }

  public void write(Encoder out) {
    out.string(name);
  }

  @Override
  public int compareTo(ServerId other) {
    return name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return name;
  }
}
