package tessera.group;

/** The parts of one replica that outlast its views, and that each phase works on in its turn. */
record Holdings(
    GroupId id,
    Peers peers,
    Credentials credentials,
    Succession succession,
    Transcript transcript,
    Outbox outbox,
    Barriers barriers,
    Audit audit,
    Fetcher fetcher,
    Demand demand,
    Waker waker) {}
