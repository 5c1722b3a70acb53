package tessera.node;

import tessera.api.Siblings;

/** The nodes of one server's process, as its threads or the simulator connect them. */
public interface Lanes extends Siblings.Mail<Node> {}
