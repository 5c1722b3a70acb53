package tessera.sim.check;

import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * Identifies one replica of a group in one process of its server.
 *
 * @param incarnation how many times the server has been started
 * @param roster the roster with which the replica was opened
 */
public record ReplicaId(ServerId server, int incarnation, GroupId group, Roster roster) {
  @Override
  public String toString() {
    return "g" + group.number() + "@" + server.name() + "." + incarnation;
  }
}
