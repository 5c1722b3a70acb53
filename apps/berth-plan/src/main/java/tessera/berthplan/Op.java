package tessera.berthplan;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One operation of an edit. */
sealed interface Op {
  /** Returns the version that the operation's call must have, if it names one. */
  default OptionalLong ifVersion() {
    return OptionalLong.empty();
  }

  /** Returns the operation without its {@code ifVersion}. */
  default Op withoutVersion() {
    if (this instanceof Amend amend) {
      return new Amend(amend.id(), OptionalLong.empty(), amend.set());
    }
    return this instanceof Cancel cancel ? new Cancel(cancel.id(), OptionalLong.empty()) : this;
  }

  default boolean hasText() {
    if (this instanceof Equip equip) {
      return !equip.addBerths().isEmpty()
          || !equip.addCranes().isEmpty()
          || equip.timeZone() != null;
    }
    return this instanceof Amend amend ? amend.set().hasText() : !(this instanceof Cancel);
  }

  /** An operation on one call. */
  sealed interface OnCall extends Op {
    Utf8Text id();
  }

  record Book(Call call) implements OnCall {
    @Override
    public Utf8Text id() {
      return call.id();
    }
  }

  record Amend(Utf8Text id, OptionalLong ifVersion, Fields set) implements OnCall {}

  record Cancel(Utf8Text id, OptionalLong ifVersion) implements OnCall {}

  /**
   * Adds and removes equipment. The four lists take effect in this order, except in a renumbering.
   *
   * @param timeZone the port's new time zone, empty for none, or null to leave it as it is
   */
  record Equip(
      List<Utf8Text> addBerths,
      List<Utf8Text> removeBerths,
      List<Utf8Text> addCranes,
      List<Utf8Text> removeCranes,
      @Nullable Utf8Text timeZone,
      QuayGuard guard)
      implements Op {}

  /**
   * The fields of a call that were given. Any other is null, or {@link #ABSENT} if it is a number.
   */
  record Fields(
      @Nullable Utf8Text id,
      @Nullable Utf8Text vessel,
      @Nullable Utf8Text berth,
      @Nullable List<Utf8Text> cranes,
      long start,
      long end,
      @Nullable Utf8Text note,
      @Nullable List<CustomField> fields,
      long version) {
    /** This is outside the range of {@link Limits#MAX_INTEGER}, so no edit can give it. */
    static final long ABSENT = Long.MIN_VALUE;

    static final Fields NONE =
        new Fields(null, null, null, null, ABSENT, ABSENT, null, null, ABSENT);

    boolean hasText() {
      return vessel != null || berth != null || cranes != null || note != null || fields != null;
    }

    Call over(Call call, long seq) {
      return new Call(
          call.id(),
          requireNonNullElse(vessel, call.vessel()),
          requireNonNullElse(berth, call.berth()),
          requireNonNullElse(cranes, call.cranes()),
          start == ABSENT ? call.start() : start,
          end == ABSENT ? call.end() : end,
          requireNonNullElse(note, call.note()),
          fields == null ? call.fields() : fields,
          seq);
    }
  }
}
