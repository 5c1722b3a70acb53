package tessera.sim.check;

import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * One replica of a group, in one life of its server.
 *
 * @param life how many times the server has been started
 * @param roster the one that it was opened with
 */
public record ReplicaId(ServerId server, int life, GroupId group, Roster roster) {
  @Override
  public String toString() {
    return "g" + group.number() + "@" + server + "." + life;
  }
}
