package tessera.torture.load;

import java.net.URI;
import java.util.Map;

/**
 * A cluster as its clients know it.
 *
 * @param urls each server's address, by its name
 * @param admin an admin's token
 * @param planners by subject, tokens that may write every board
 * @param reader a token that may read every board and write none
 */
public record Target(
    Map<String, URI> urls, String admin, Map<String, String> planners, String reader) {}
