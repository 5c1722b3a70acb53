package tessera.jsondoc;

/** One operation of RFC 6902. */
sealed interface Op {
  Pointer path();

  default boolean changes(Pointer place) {
    return !(this instanceof Test)
        && (path().overlaps(place)
            || path().mayAppend(place)
            || (!(this instanceof Replace) && path().mayShift(place))
            || (this instanceof Move move
                && (move.from().overlaps(place) || move.from().mayShift(place))));
  }

  /** An operation that brings a value of its own. */
  sealed interface WithValue extends Op {
    Value value();
  }

  record Add(Pointer path, Value value, boolean ifAbsent) implements WithValue {}

  record Remove(Pointer path) implements Op {}

  record Replace(Pointer path, Value value) implements WithValue {}

  record Move(Pointer from, Pointer path) implements Op {}

  record Copy(Pointer from, Pointer path) implements Op {}

  record Test(Pointer path, Value value) implements WithValue {}
}
