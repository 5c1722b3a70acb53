package tessera.guard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Renews the versions of a state that is no {@link tessera.app.VersionedState}, by applying a
 * survivor's last edits again under their new {@code seq}s.
 *
 * <p>Those edits may have been confirmed, so each must keep its effect. An edit therefore keeps its
 * number if a later one or a held part mentions it, and the result counts only if nothing but the
 * numbers has changed.
 *
 * @param keptSeq the last number that stays
 * @param lastSeq the last number that changes
 * @param shift what is added to each
 */
public record RenumberedReplay(long keptSeq, long lastSeq, long shift) {
  private static final Pattern NUMBER = Pattern.compile("(?<![0-9])[1-9][0-9]{0,17}(?![0-9])");

  List<Step> renumber(List<Step> steps, List<byte[]> heldParts) {
    var mentioned = new HashSet<Long>();
    heldParts.forEach(part -> addSeqsIn(part, mentioned));
    var renumbered = new ArrayList<>(steps);
    for (int i = steps.size() - 1; i >= 0 && changes(steps.get(i).seq()); i--) {
      Step step = steps.get(i);
      if (!mentioned.contains(step.seq())) {
        renumbered.set(i, Step.of(step.kind(), step.opsJson(), step.seq() + shift));
      }
      addSeqsIn(step.opsJson(), mentioned);
    }
    return renumbered;
  }

  boolean changedOnlyNumbers(byte[] jsonBefore, byte[] jsonAfter) {
    return NUMBER
        .matcher(new String(jsonAfter, ISO_8859_1))
        .replaceAll(number -> Long.toString(formerOf(Long.parseLong(number.group()))))
        .equals(new String(jsonBefore, ISO_8859_1));
  }

  private long formerOf(long number) {
    return changes(number - shift) ? number - shift : number;
  }

  private void addSeqsIn(byte[] opsJson, Set<Long> seqs) {
    NUMBER
        .matcher(new String(opsJson, ISO_8859_1))
        .results()
        .map(number -> Long.parseLong(number.group()))
        .filter(this::changes)
        .forEach(seqs::add);
  }

  private boolean changes(long seq) {
    return keptSeq < seq && seq <= lastSeq;
  }
}
