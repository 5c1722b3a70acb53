package tessera.berthplan;

/** One of the operator's own fields of a call, such as an IMO number. No rule depends on it. */
record CustomField(Utf8Text name, Utf8Text value) {
  int textBytes() {
    return name.length() + value.length();
  }
}
