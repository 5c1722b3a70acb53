package tessera.bench.workload;

import java.util.Locale;

/** What a workload's {@code fault} may be. */
public enum FaultKind {
  NONE(""),
  KILL("killed"),
  STOP("stopped cleanly"),
  WIPE("killed and wiped"),
  ZONE("killed with its zone"),
  PAUSE("paused"),
  STALL("on a stalled disk"),
  MUTE("not heard"),
  DEAFEN("deaf"),
  SLOW("short of CPU"),
  NARROW("on a narrow link"),
  CHOKE("on a link that is narrow for all traffic"),
  CHOKE_IN("on a narrow downlink"),
  CHOKE_OUT("on a narrow uplink"),
  LOSE("losing datagrams"),
  CROWD("crowded"),
  SURGE("overloaded"),
  MOVES("in a surge of moves"),
  ADD("added"),
  DRAIN("drained"),
  ROLL("restarted in turn");

  public final String description;

  FaultKind(String description) {
    this.description = description;
  }

  /** Whether the fault makes one server fall behind, so that it has to recover. */
  public boolean hasVictim() {
    return this != NONE
        && this != ZONE
        && this != LOSE
        && this != CROWD
        && this != SURGE
        && this != MOVES
        && this != ADD
        && this != DRAIN
        && this != ROLL;
  }

  public String setting() {
    return name().toLowerCase(Locale.ROOT);
  }
}
