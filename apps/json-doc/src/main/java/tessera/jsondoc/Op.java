package tessera.jsondoc;

/** One operation of RFC 6902. */
sealed interface Op {
  record Add(Pointer path, Value value) implements Op {}

  record Remove(Pointer path) implements Op {}

  record Replace(Pointer path, Value value) implements Op {}

  record Move(Pointer from, Pointer path) implements Op {}

  record Copy(Pointer from, Pointer path) implements Op {}

  record Test(Pointer path, Value value) implements Op {}
}
