package tessera.jsondoc;

/** A value that a patch reads or writes, with all that is inside it. */
record Lock(Pointer place, boolean writes) {}
