package tessera.base;

import java.util.Collection;
import java.util.List;

/**
 * The name of one lane of a server, which stays the same across restarts and the loss of its disk.
 *
 * <p>A server, or <i>host</i>, is one process that runs a complete node on each of its lanes. Lane
 * 0 has the name that users gave the host, and stands for it. Lane 2 of "a" is named "a#2", which
 * no user can choose. The lanes of a host fail together, so whatever tolerates failures counts
 * hosts. In the order of names, the lanes of a host directly follow its lane 0.
 */
public record ServerId(String name) implements Comparable<ServerId> {
  /** The most lanes that a host can have. */
  public static final int MAX_LANES = 32;

  private static final char LANE_SEPARATOR = '#';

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

  /** The hosts of these lanes, each once, in the order in which they first occur. */
  public static List<ServerId> hostsOf(Collection<ServerId> lanes) {
    return lanes.stream().map(ServerId::host).distinct().toList();
  }

  /** Whether no two of these lanes belong to one host. */
  public static boolean onDistinctHosts(Collection<ServerId> lanes) {
    return hostsOf(lanes).size() == lanes.size();
  }

  /** Lane 0 of this lane's host, which has the name that users know. */
  public ServerId host() {
    int length = hostLength();
    return length == name.length() ? this : new ServerId(name.substring(0, length));
  }

  /** This lane's number within its host, from 0. */
  public int lane() {
    int length = hostLength();
    return length == name.length() ? 0 : Integer.parseInt(name, length + 1, name.length(), 10);
  }

  /** The lane with this number on the same host. */
  public ServerId withLane(int lane) {
    if (lane < 0 || lane >= MAX_LANES) {
      throw new IllegalArgumentException("no host has a lane " + lane);
    }
    return lane == 0 ? host() : new ServerId(host().name + LANE_SEPARATOR + lane);
  }

  /** Whether {@code other} is this lane or a sibling of it. Allocates nothing. */
  public boolean sameHost(ServerId other) {
    int length = hostLength();
    return length == other.hostLength() && name.regionMatches(0, other.name, 0, length);
  }

  @Override
  public int compareTo(ServerId other) {
    return name.compareTo(other.name);
  }

  /** The host's name, because messages are read by users. Only {@link #name} tells lanes apart. */
  @Override
  public String toString() {
    return name.substring(0, hostLength());
  }

  /** Any name that does not end in the separator and the number of a later lane is a host's. */
  private int hostLength() {
    int end = name.length();
    int number = end;
    while (number > 0 && end - number < 2 && isDigit(name.charAt(number - 1))) {
      number--;
    }
    boolean suffixed =
        number > 1
            && number < end
            && name.charAt(number - 1) == LANE_SEPARATOR
            && name.charAt(number) != '0'
            && Integer.parseInt(name, number, end, 10) < MAX_LANES;
    return suffixed ? number - 1 : end;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }
}
