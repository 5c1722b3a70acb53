package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tessera.api.Answer;
import tessera.api.Request;

/**
 * Checks that a board that was announced or edited is never founded again, and that no two boards
 * share a group.
 */
final class FoundedOnce implements Observer {
  private static final String PROMISE = "a board is founded once";
  private static final String UNIQUE = "a group is given to one board only";

  private final Map<String, Integer> latestGroup = new HashMap<>();
  private final Map<Integer, String> boardByGroup = new HashMap<>();
  private final Set<String> inUse = new HashSet<>();

  @Override
  public void onCreated(ReplicaId copy, String board) {
    int group = copy.group().number();
    String first = boardByGroup.computeIfAbsent(group, unused -> board);
    require(first.equals(board), UNIQUE, "%s made %s, but its group is %s's", copy, board, first);
    if (group > latestGroup.getOrDefault(board, -1)) {
      require(!inUse.contains(board), PROMISE, "%s made %s again", copy, board);
      latestGroup.put(board, group);
    }
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    require(
        copy.group().number() == latestGroup.getOrDefault(board, -1),
        PROMISE,
        "%s applied %s, though %s is another group's",
        copy,
        edit,
        board);
    inUse.add(board);
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (call.request() instanceof Request.CreateBoard create && answer instanceof Answer.Created) {
      require(
          latestGroup.containsKey(create.board()),
          PROMISE,
          "%s succeeded, but no replica has the board",
          call);
      inUse.add(create.board());
    }
  }
}
