package tessera.jsondoc;

/** A read or write lock on a value in the document, including everything inside it. */
record Lock(Pointer place, boolean writes) {}
