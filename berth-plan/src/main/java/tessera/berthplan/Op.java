package tessera.berthplan;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One operation of an edit. */
sealed interface Op {
  record Book(Call call) implements Op {}

  record Amend(String id, OptionalLong ifVersion, Fields set) implements Op {}

  record Cancel(String id, OptionalLong ifVersion) implements Op {}

  /** Its four lists take effect in this order. */
  record Equip(
      List<String> addBerths,
      List<String> removeBerths,
      List<String> addCranes,
      List<String> removeCranes)
      implements Op {}

  /** The fields of a call that were given. */
  record Fields(
      @Nullable String id,
      @Nullable String vessel,
      @Nullable String berth,
      @Nullable List<String> cranes,
      @Nullable Long start,
      @Nullable Long end,
      @Nullable String note,
      @Nullable Long version) {
    Call over(Call call, long seq) {
      return new Call(
          call.id(),
          requireNonNullElse(vessel, call.vessel()),
          requireNonNullElse(berth, call.berth()),
          requireNonNullElse(cranes, call.cranes()),
          start == null ? call.start() : start,
          end == null ? call.end() : end,
          requireNonNullElse(note, call.note()),
          seq);
    }
  }
}
