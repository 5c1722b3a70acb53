package tessera.client;

/**
 * A snapshot with the SHA-256 of its state, in lower-case hexadecimal. Unlike the snapshot's
 * running hash, it is equal only for equal states, even if someone tries to forge it.
 */
public record ProvenSnapshot(Event.Snapshot snapshot, String sha256) {}
