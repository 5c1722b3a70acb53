package tessera.fuzz;

import java.util.Locale;
import java.util.function.Supplier;
import tessera.archive.PackTarget;
import tessera.board.history.BoardMessageTarget;
import tessera.board.machine.BoardSnapshotTarget;
import tessera.directory.DirectoryTarget;
import tessera.group.message.GroupMessageTarget;
import tessera.group.store.GroupRecordTarget;
import tessera.link.CallTarget;
import tessera.link.HandshakeTarget;
import tessera.link.SessionTarget;
import tessera.link.UnauthenticatedDatagramTarget;
import tessera.log.DamagedLogTarget;
import tessera.log.ForgedLogTarget;
import tessera.presence.PresenceTarget;
import tessera.routing.RoutingTarget;
import tessera.server.audit.JournalMessageTarget;
import tessera.server.gateway.HttpTarget;
import tessera.server.gateway.RequestJsonTarget;
import tessera.server.gateway.WebSocketTarget;

/** All fuzz targets, the slowest first, so that the parallel jobs finish at about the same time. */
@SuppressWarnings("ImmutableEnumChecker") // The suppliers hold no state.
enum Targets {
  WEBSOCKET(WebSocketTarget::new, 512),
  HTTP(HttpTarget::new, 512),
  DIRECTORY(DirectoryTarget::new, 2048),
  LOG_DAMAGED(DamagedLogTarget::new, 36),
  SESSION(SessionTarget::new, 2048),
  HANDSHAKE(HandshakeTarget::new, 1024),
  CALL(CallTarget::new, 1024),
  LOG_FORGED(ForgedLogTarget::new, 2048),
  BERTH_PLAN(Apps::berthPlan, 1024),
  JSON_DOCUMENT(Apps::jsonDocument, 1024),
  BOARD_SNAPSHOT(BoardSnapshotTarget::new, 1024),
  REQUEST_JSON(RequestJsonTarget::new, 1024),
  TOKEN(TokenTarget::new, 512),
  ROUTING(RoutingTarget::new, 1024),
  STRANGER(UnauthenticatedDatagramTarget::new, 1600),
  GROUP_MESSAGE(GroupMessageTarget::new, 512),
  GROUP_RECORD(GroupRecordTarget::new, 512),
  BOARD_MESSAGE(BoardMessageTarget::new, 512),
  BACKUP(BackupTarget::new, 512),
  PACK(PackTarget::new, 512),
  PRESENCE(PresenceTarget::new, 512),
  AUDIT(JournalMessageTarget::new, 512);

  private final Supplier<Target> maker;
  private final int maxInputBytes;

  Targets(Supplier<Target> maker, int maxInputBytes) {
    this.maker = maker;
    this.maxInputBytes = maxInputBytes;
  }

  Target make() {
    return maker.get();
  }

  int maxInputBytes() {
    return maxInputBytes;
  }

  /** Its name on the command line, and that of its folder of findings. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
