package tessera.torture.check;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.torture.check.Promise.CATALOG;
import static tessera.torture.check.Promise.ERAS;
import static tessera.torture.check.Promise.GUARDS;
import static tessera.torture.check.Promise.LISTING;
import static tessera.torture.check.Promise.PAST;
import static tessera.torture.check.Promise.POLICY;
import static tessera.torture.check.Promise.REVOKE_TIME;
import static tessera.torture.check.Promise.SEARCH;
import static tessera.torture.check.SyntheticAdditions.BEFORE_LOSS;
import static tessera.torture.check.SyntheticAdditions.EVENT_1;
import static tessera.torture.check.SyntheticAdditions.EVENT_2;
import static tessera.torture.check.SyntheticAdditions.FEED;
import static tessera.torture.record.Time.SECOND;

import org.junit.jupiter.api.Test;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Entry.SideFault;

class DoctoredAdditionsTest extends DoctoredRecordFixture {
  private static final String EDIT_11 = "{'n':11,'boards':{'add-a':[]}}";
  private static final String REVOKED = "{'status':'invalid','reason':'revoked'}";

  private final SyntheticAdditions a = new SyntheticAdditions(s);

  @Test
  void aPastStateThatNeverWas() {
    a.ask(Ask.PAST, "{'seq':1}", 200, "{'seq':1,'hash':'h1','state':{'last':10}}");
    caught(PAST, "never had this state");
  }

  @Test
  void aStateFromBeforeTheLastEditOfItsTime() {
    a.ask(Ask.PAST, "{'asOf':200}", 200, "{'seq':1,'hash':'h1','state':{'last':9}}");
    caught(PAST, "an earlier state");
  }

  @Test
  void aStateFromAfterItsTime() {
    a.ask(Ask.PAST, "{'asOf':199}", 200, "{'seq':2,'hash':'h2','state':{'last':10}}");
    caught(PAST, "a later state");
  }

  @Test
  void aKeptStateThatIsCalledGone() {
    a.ask(Ask.PAST, "{'seq':1}", 410, "{'status':'invalid','reason':'gone'}");
    caught(PAST, "denied");
  }

  @Test
  void aDiffThatLacksItsStep() {
    a.ask(Ask.DIFF, "{'from':{'seq':1},'to':{'seq':2}}", 200, "{'fromSeq':1,'steps':[]}");
    caught(PAST, "lead elsewhere");
  }

  @Test
  void aFilterThatMissesAnEdit() {
    a.ask(Ask.HISTORY, "{'after':0,'item':'/tenth'}", 200, "{'events':[]}");
    caught(PAST, "other edits than it should");
  }

  @Test
  void aStaleIfSeqThatPasses() {
    a.confirm("{'n':11,'ifSeq':1,'boards':{'add-a':[]}}", 3);
    caught(GUARDS, "stale ifSeq");
  }

  @Test
  void aRevertWhoseResendIsRejected() {
    String revert = "{'n':11,'ifSeq':2,'toSeq':1}";
    a.ask(Ask.REVERT, revert, 200, "{'status':'confirmed','seqs':{'add-a':3}}");
    a.ask(Ask.REVERT, revert, 409, "{'status':'rejected','reason':'changed'}");
    caught(GUARDS, "another outcome");
  }

  @Test
  void aLateCopyThatDeletesTheBoardAgain() {
    a.ask(Ask.DELETE, "{}", 504, "{'status':'unknown'}");
    a.ask(Ask.DELETE, "{}", 200, "{}");
    a.ask(Ask.UNDELETE, "{}", 200, "{}");
    a.ask(Ask.READ, "{}", 404, "{'status':'invalid','deleted':true}");
    caught(CATALOG, "a board is denied");
  }

  @Test
  void aDeletedBoardThatTakesAnEdit() {
    a.ask(Ask.DELETE, "{}", 200, "{}");
    a.confirm(EDIT_11, 3);
    caught(CATALOG, "a deleted board works");
  }

  @Test
  void aLabelThatIsLost() {
    a.ask(Ask.LABEL, "{'k':'v'}", 200, "{'labels':{'k':'v'}}");
    a.ask(Ask.READ, "{}", 200, "{'seq':2,'hash':'h2','state':{'last':10},'labels':{}}");
    caught(CATALOG, "changed by itself");
  }

  @Test
  void aFeedThatRepeatsAnEdit() {
    a.ask(Ask.CHANGES, FEED, 200, "{'events':[%s]}".formatted(EVENT_2));
    caught(Promise.FEED, "missed or repeated");
  }

  @Test
  void aFeedThatSkipsToASnapshot() {
    a.ask(Ask.CHANGES, FEED, 200, "{'events':[{'type':'snapshot','board':'add-a','seq':2}]}");
    caught(Promise.FEED, "without need");
  }

  @Test
  void aFeedThatCallsALivingBoardPurged() {
    a.ask(Ask.CHANGES, FEED, 200, "{'events':[{'type':'purged','board':'add-a'}]}");
    caught(Promise.FEED, "called purged");
  }

  @Test
  void anEmptyPageThatHidesAnEdit() {
    a.confirm(EDIT_11, 3);
    a.ask(Ask.CHANGES, FEED, 200, "{'events':[]}");
    caught(Promise.FEED, "hides a change");
  }

  @Test
  void anEditWhoseHashDiffersFromTheFeeds() {
    a.ask(Ask.HISTORY, "{'after':0}", 200, "{'events':[%s]}".formatted(EVENT_1.replace("h1", "h")));
    caught(PAST, "untrue");
  }

  @Test
  void aListingThatIsTooOld() {
    String listing = "{'boards':[{'board':'add-a','seq':1,'labels':{}}]}";
    a.ask(Ask.LIST, "{'match':'add-*'}", 200, listing);
    caught(LISTING, "too old");
  }

  @Test
  void aListingThatLeavesABoardOut() {
    a.ask(Ask.LIST, "{'match':'add-*'}", 200, "{'boards':[],'unavailable':[]}");
    caught(LISTING, "left out");
  }

  @Test
  void aShipThatIsShownTwice() {
    a.ask(Ask.SEARCH, "{}", 200, "{'settled':true,'matches':[{},{}]}");
    caught(SEARCH, "shown 2 times");
  }

  @Test
  void aShipThatIsMissedLongAfterACut() {
    s.run.add(new SideFault(a.experiment, SideFault.CUT, s.now, s.now));
    s.now += 2 * SECOND;
    a.ask(Ask.SEARCH, "{}", 200, "{'settled':true,'matches':[]}");
    caught(SEARCH, "shown 0 times");
  }

  @Test
  void whatIsUnavailableMayBeMissed() {
    a.confirm(EDIT_11, 3);
    a.ask(Ask.CHANGES, FEED, 200, "{'events':[],'unavailable':['add-a']}");
    a.ask(Ask.LIST, "{'match':'add-*'}", 200, "{'boards':[],'unavailable':['add-a']}");
    a.ask(Ask.SEARCH, "{}", 200, "{'settled':true,'matches':[],'unavailable':['add-a']}");
    var checker = new Checker(s.write(folder), true);
    assertThat(checker.passed()).as(checker.report()).isTrue();
  }

  @Test
  void aRevokedTokenThatWorksAgain() {
    a.ask(Ask.VISIT, "{'revokedAt':0}", 401, REVOKED);
    a.ask(Ask.VISIT, "{'revokedAt':0}", 200, "{}");
    caught(POLICY, "works again");
  }

  @Test
  void aRevocationThatTakesTooLong() {
    a.ask(Ask.VISIT, "{'revokedAt':0}", 200, "{}");
    caught(REVOKE_TIME, "still works");
  }

  @Test
  void aBoardBeyondItsQuota() {
    a.ask(Ask.EXCEED, "{}", 201, "{}");
    caught(POLICY, "beyond the quota");
  }

  @Test
  void aLossThatKeepsTheEra() {
    a.ask(Ask.LOST_READ, BEFORE_LOSS, 200, "{'seq':3,'era':'0'}");
    caught(ERAS, "LOST_READ");
  }

  @Test
  void aFeedThatGoesOnOverALoss() {
    a.ask(Ask.LOST_CHANGES, BEFORE_LOSS, 200, "{'events':[%s]}".formatted(EVENT_2));
    caught(ERAS, "LOST_CHANGES");
  }
}
