package tessera.group.replica;

import tessera.base.ServerId;
import tessera.group.api.Application;
import tessera.group.membership.MembershipProtocol;
import tessera.group.membership.ReplicaComponents;
import tessera.group.membership.Supersession;
import tessera.group.message.EraMessage;
import tessera.group.message.GroupMessage;
import tessera.group.message.MemberStatus;
import tessera.group.message.ProofClaim;
import tessera.group.message.StateTransferMessage;
import tessera.group.message.ViewChangeMessage;
import tessera.group.peer.GroupPeer;
import tessera.group.schedule.GroupCounters;
import tessera.group.state.StateTransferDonor;

/** Passes a replica's membership and state-transfer messages to the components that handle them. */
record MessageDispatcher(
    ReplicaComponents components,
    MembershipProtocol membership,
    Supersession supersession,
    StateTransferDonor donor,
    Application application,
    ReplicaHost owner,
    GroupCounters counters) {
  void onMessage(ServerId sender, GroupMessage message) {
    if (message instanceof EraMessage.Release && application.needsLoggedMessages()) {
      return; // A copy that is set aside lacks the messages before its checkpoint. It asks again.
    }
    if (message instanceof EraMessage news) {
      if (supersession.onMessage(sender, news)) {
        owner.sendNotice(sender, components.id());
      }
      return;
    }
    boolean isUnaware =
        message instanceof MemberStatus.Query || message instanceof MemberStatus.Update;
    if (message instanceof MemberStatus memberStatus) {
      supersession.learnFrom(sender, memberStatus);
      // Two frozen replicas would answer each other without a pause.
      isUnaware =
          !components.hardState().isFrozen()
              && components.peers().roster().isLaterThan(memberStatus.roster());
    }
    GroupPeer from = components.peers().find(sender);
    if (from == null && isUnaware) {
      owner.sendNotice(sender, components.id());
    }
    if (from == null
        || (from.isEstranged() && !(message instanceof MemberStatus.Query))
        || components.hardState().isDeclaredLost()) {
      counters.staleMessages.increment();
    } else {
      dispatch(from, message);
    }
  }

  private void onStatus(GroupPeer from, MemberStatus status) {
    components.reconfiguration().onMemberStatus(from, status);
    if (status.isHighPriority() && status.activity().isSeeking() && status.workingView() != 0) {
      components.peers().querySequencer();
    }
  }

  private void dispatch(GroupPeer from, GroupMessage message) {
    if (message instanceof MemberStatus memberStatus) {
      onStatus(from, memberStatus);
    } else if (message instanceof MemberStatus.Update update) {
      // An update needs a full status to apply to. A new replica has already asked for one.
      if (from.isHeard()) {
        onStatus(from, update.appliedTo(from.memberStatus()));
      }
    } else if (message instanceof MemberStatus.Query) {
      from.queueFullStatus();
    } else if (message instanceof ViewChangeMessage change) {
      membership.onChangeMessage(from, change);

    } else if (message instanceof ProofClaim claim) {
      membership.handover().onClaim(from, claim);
    } else if (message instanceof StateTransferMessage.Fetch fetch) {
      donor.onFetch(from, fetch);
    } else if (message instanceof StateTransferMessage.Reminder reminder) {
      from.onReminder(reminder.id());
    } else if (message instanceof StateTransferMessage.Cancel cancel) {
      from.onCancel(cancel.id());
    } else if (message instanceof StateTransferMessage answer) {
      components.transferReceiver().onAnswer(from, answer);
      components.trigger().nudge(); // It holds a catch-up permit, or its group may need it.
    }
  }
}
