package tessera.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The answers to a read of edits that are no longer kept. Each says where the gap ends. */
public final class HistoryGaps {
  private static final Pattern END = Pattern.compile("after seq ([0-9]{1,18})\\b");

  private static final String LOST = ". Edits of this gap were lost before they expired";

  private HistoryGaps() {}

  public static Answer ofBoard(long firstGone, long lastGone, long oldestSeq, boolean isLost) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.GONE,
        "edit "
            + firstGone
            + " is no longer kept; read the board instead. The history goes on after seq "
            + lastGone
            + ". Its oldestSeq is "
            + oldestSeq
            + (isLost ? LOST : ""));
  }

  public static Answer ofCopy(String name, long lastGone) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.GONE, "the history of " + name + " begins after seq " + lastGone);
  }

  /** Returns the gap that ends first, since the cluster has each edit that any replica has. */
  public static Answer shorterOf(Answer gap, @Nullable Answer other) {
    return other instanceof Answer.Invalid it && it.isGoneHere() && endOf(it) < endOf(gap)
        ? it
        : gap;
  }

  /** Returns whether the gap has edits that were dropped neither for their age nor for room. */
  public static boolean isLoss(Answer answer) {
    return answer instanceof Answer.Invalid invalid && invalid.message().contains(LOST);
  }

  /** Returns the last {@code seq} of the gap, or 0 if the answer does not say. */
  public static long endOf(Answer answer) {
    if (!(answer instanceof Answer.Invalid invalid && invalid.isGoneHere())) {
      return 0;
    }
    Matcher end = END.matcher(invalid.message());
    return end.find() ? Long.parseLong(end.group(1)) : 0;
  }
}
