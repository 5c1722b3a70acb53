package tessera.jsondoc;

/**
 * A read or write lock on a value in the document, including everything inside it.
 *
 * @param place the text of a {@link Pointer}, whose tokens would take many times the memory
 */
record Lock(String place, boolean writes) {
  Lock(Pointer place, boolean writes) {
    this(place.text(), writes);
  }
}
