/**
 * The berth plan: which ship lies at which berth, with which cranes, and when. No two calls hold
 * the same berth or crane at the same time.
 *
 * <p>An edit is parsed into {@link tessera.berthplan.Op}s, which run against a {@link
 * tessera.berthplan.Draft}. Only a draft that passes every check touches the {@link
 * tessera.berthplan.BerthPlan}; a lawful edit of one call takes the {@link
 * tessera.berthplan.SingleCallFastPath}. An edit looks at a logarithm of the plan's calls for each
 * call and piece of equipment that it names; {@link tessera.berthplan.PartHash} defines the hash.
 *
 * <p>A server has thousands of plans, nearly all out of its caches. So a plan is a few arrays that
 * are changed in place: {@link tessera.berthplan.Calls} and {@link tessera.berthplan.Equipment}
 * each pack their data into a {@link tessera.berthplan.PackedHashTable}. The objects that an edit
 * makes die with it.
 *
 * <p>One thread at a time uses a plan. The app itself may be shared.
 */
@NullMarked
package tessera.berthplan;

import org.jspecify.annotations.NullMarked;
