package tessera.berthplan;

/** The two kinds of equipment. A berth and a crane may have the same name. */
enum EquipmentKind {
  BERTH("berth"),
  CRANE("crane");

  private final String noun;

  EquipmentKind(String noun) {
    this.noun = noun;
  }

  @Override
  public String toString() {
    return noun;
  }
}
