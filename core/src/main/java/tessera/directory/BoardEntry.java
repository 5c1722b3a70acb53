package tessera.directory;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * A board, and the group that holds it.
 *
 * @param roster the latest that the group's members have reported; the group itself holds the truth
 * @param replicas how many servers should hold it
 * @param target the servers that the roster is on its way to, or empty if it is at rest
 * @param founding null once the board is founded. Until then the board takes no edits, so its group
 *     may be given up for another; from then on the group is the board's for good
 * @param isClosing whether it is being deleted
 */
public record BoardEntry(
    String name,
    BoardSettings settings,
    GroupId group,
    Roster roster,
    int replicas,
    List<ServerId> target,
    @Nullable Founding founding,
    boolean isClosing) {
  private static final String DISPLACED = "recovered-";

  /** The longest name that a client may use. */
  private static final int MAX_NAME_CHARS = 64;

  /**
   * What it takes to found the group.
   *
   * @param founders the only incarnations that may log its first view. A server that lost its disk
   *     is another incarnation, and so cannot found it a second time
   */
  public record Founding(List<Member> founders, String initJson) {}

  public BoardEntry {
    if (roster.size() == 0) {
      throw new IllegalArgumentException("a board is on some server");
    }
    target = List.copyOf(target);
  }

  public boolean isDirectory() {
    return group.equals(DirectoryApp.GROUP);
  }

  /** The servers that the target adds. */
  public List<ServerId> newcomers() {
    return target.isEmpty()
        ? List.of()
        : target.stream().filter(server -> roster.rankOf(server) < 0).toList();
  }

  /** The servers that the target drops. */
  public List<ServerId> leavers() {
    return target.isEmpty()
        ? List.of()
        : roster.servers().stream().filter(server -> !target.contains(server)).toList();
  }

  /** The roster and its newcomers. */
  public List<ServerId> involved() {
    return target.isEmpty()
        ? roster.servers()
        : Stream.concat(roster.servers().stream(), newcomers().stream()).toList();
  }

  /** The servers that will hold it once it is at rest. */
  List<ServerId> intended() {
    return target.isEmpty() ? roster.servers() : target;
  }

  /** Whether asking for these settings again is asking for this board, as made or as resized. */
  public boolean fits(BoardSettings asked) {
    return asked.equals(settings)
        || asked.equals(settings.withReplicas(replicas))
        || (!settings.isKnown() && asked.app().equals(settings.app()));
  }

  /**
   * Whether the directory forgot this board, and its name went to another before it was adopted. It
   * is then on record under a name that it does not know itself by, and can only be read.
   */
  public boolean isDisplaced() {
    return name.startsWith(DISPLACED) && name.startsWith(displacedName("", group));
  }

  static String displacedName(String wanted, GroupId group) {
    String whole = DISPLACED + group.number() + "." + wanted;
    return whole.substring(0, Math.min(whole.length(), MAX_NAME_CHARS));
  }

  BoardEntry named(String other) {
    return new BoardEntry(other, settings, group, roster, replicas, target, founding, isClosing);
  }

  BoardEntry founded() {
    return new BoardEntry(name, settings, group, roster, replicas, target, null, isClosing);
  }

  BoardEntry boundFor(List<ServerId> servers) {
    return new BoardEntry(name, settings, group, roster, replicas, servers, founding, isClosing);
  }

  BoardEntry resized(int count) {
    return new BoardEntry(name, settings, group, roster, count, List.of(), founding, isClosing);
  }

  BoardEntry closing() {
    return new BoardEntry(name, settings, group, roster, replicas, target, founding, true);
  }

  boolean isTarget(Roster other) {
    return other.size() == target.size() && target.containsAll(other.servers());
  }

  /** A target that is reached is dropped, and so is one that was chosen before a decree. */
  BoardEntry at(Roster installed) {

    List<ServerId> left = isTarget(installed) || installed.isDecreed() ? List.of() : target;
    return new BoardEntry(name, settings, group, installed, replicas, left, founding, isClosing);
  }
}
