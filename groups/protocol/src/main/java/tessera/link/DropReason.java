package tessera.link;

/** Why a datagram was dropped. */
enum DropReason {
  MALFORMED("had an impossible size or content"),
  UNKNOWN_VERSION("had an unknown envelope"),
  INCOMPATIBLE("came from a server with no wire version in common"),
  UNAUTHENTIC("were forged, garbled or made with another secret"),
  REPLAYED("had been seen before, or were too old to tell"),
  UNKNOWN_SESSION("belonged to no present session"),
  SUPERSEDED("came from an incarnation that another has replaced"),
  FOREIGN("came from another cluster"),
  TOO_MANY_PEERS("came from a new peer when the table of peers was full"),
  TOO_MANY_GREETINGS("greeted this seed while it was meeting as many servers as it may");

  private final String description;

  DropReason(String description) {
    this.description = description;
  }

  String description() {
    return description;
  }
}
