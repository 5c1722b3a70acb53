package tessera.kit;

/** The rules that every app must follow. */
public enum Rule {
  NO_THROW("a valid edit is applied or rejected, and nothing throws"),
  DETERMINISM("the same calls have the same results, on any copy and at any time"),
  ATOMICITY("only an applied edit changes the state: no rejection, hold or release does"),
  SNAPSHOTS("a restored state grants its original's holds, and then behaves alike"),
  HASHES("equal states have equal hashes, and different ones differ"),
  SELF_CHECK("matchesItsHash is true of a sound state, and changes nothing"),
  SOUND_HOLDS("held parts apply as they would unheld, in any order and whatever comes between"),
  HELD("an edit is rejected as 'held' if it might fit once a hold ends, and never without a hold"),
  VERSIONS("only a VersionedState judges an edit by the seqs that earlier edits had"),
  COVERAGE("the edits of a check are sometimes applied, sometimes held and sometimes rejected");

  private final String statement;

  Rule(String statement) {
    this.statement = statement;
  }

  String statement() {
    return statement;
  }
}
