package tessera.node;

import tessera.api.Siblings;

/** The lanes of one server's process, as its threads or the simulator connect them. */
public interface Lanes extends Siblings.Mail<Lane> {}
