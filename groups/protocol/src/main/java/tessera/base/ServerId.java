package tessera.base;

/** A server's name, which stays the same across restarts and the loss of its disk. */
public record ServerId(String name) implements Comparable<ServerId> {
  /**
   * Interns the name, because a server holds some hundred thousand references to the same few names
   * and compares them constantly.
   */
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
