package org.reachline.cluster.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.reachline.check.RunRole;
import org.reachline.check.plan.Forecast;
import org.reachline.check.plan.RaceTerms;
import org.reachline.compose.CountSharing;
import org.reachline.model.task.Progress;

/**
 * Follows the runs of one task, and says which cores each is entitled to. The runs know nothing of it, or of each other.
 * One thread uses it.
 *
 * <p>The {@link MethodPolicy} says which method is due, and at least one is while either may still answer. The others may
 * have cores that would be idle: a search as soon as it promises to win by them, and every <i>long shot</i> once enough processor
 * time has gone unused while the task lasted. Further compositions take idle cores too: a few to count in other ways once the first
 * has counted for long, and one for each further property once it has worked for long and judges.
 */
public final class MethodRace {
    /** A search that is silent for this long loses its forecast's right to work alone, well before it counts as stuck. */
    private static final long MOST_SILENT_MILLIS_ALONE = 10_000;

    /** This much unused processor time pays for each long shot: a few seconds of a large cluster, or minutes of a small machine. */
    private static final long IDLE_MILLIS_PER_LONG_SHOT = 1_000_000;

    /**
     * Others need seconds to load the count. On a line with 40 modes that is answered in 15 s, they doubled the composing to gain
     * a second or two: see {@code journal/one-task-on-many-cores.md}.
     */
    private static final long LEAST_MILLIS_FOR_JUDGING_HELP = 20_000;

    /** Other ways begin from nothing and are at best about twice as fast, so they cannot overtake a short count. */
    private static final long LEAST_MILLIS_FOR_COUNTING_HELP = 15_000;

    /**
     * In a cold process a first, short composition may be given up before it has shown any of its states. Its next turn would come only after
     * a search of about a minute. So once the search has had this long, it is tried again.
     */
    private static final long SECOND_TRIAL_MILLIS = 8_000;

    private static final long MOST_SHORT_TRIAL_MILLIS = 2_000;

    private final int claims;
    private final SearchCost search = new SearchCost();
    private MethodPolicy policy;
    private CompositionStanding composed = CompositionStanding.NONE;
    private Progress.Phase searchPhase = Progress.Phase.PREPARING;
    private int searchCores;
    private boolean composing;
    private boolean seeksOrder;
    private boolean searchHasYielded;
    private boolean compositionIsBehind;
    private long givenUpMillis;
    private boolean hadSecondTrial;
    private long idleMillis;
    private boolean judging;

    /** How many further compositions may run. One that has begun may be ahead of the first, so it is not ended when that has counted, or stalls. */
    private int helpers;

    /** What has become of the runs, apart from their progress. */
    public enum Circumstance {
        SEARCH_FAILED,
        COMPOSITION_FAILED,

        /** The search has run out of all the memory that it can get. */
        SEARCH_LACKS_ROOM,

        /** The search has several nodes, and needs less than half of the cluster's memory. */
        SEARCH_IS_SPREAD,

        /** The two have only one node, and its memory is not enough for both. */
        ROOM_FOR_ONE
    }

    /** {@code maxStates} is the limit of the search. */
    public MethodRace(RaceTerms terms, long maxStates) {
        claims = terms.claims();
        policy = new MethodPolicy(terms.timed(), claims > 0, maxStates, Optional.ofNullable(terms.forecast()));
    }

    /** Takes a forecast that has come since the race began. */
    public void expect(Forecast similar) {
        policy = policy.with(Optional.of(similar));
    }

    /**
     * Takes the latest progress of both methods, some time after the last call.
     *
     * @param searchCores 0 if the search has no attempt
     * @param composition nothing if that has none
     */
    public void observe(
            Progress searched, int searchCores, Optional<Progress> composition, int idleCores, long passedMillis) {
        this.searchCores = searchCores;
        composing = composition.isPresent();
        judging = composition.filter(progress -> progress.judging() != null).isPresent();
        searchPhase = searched.phase();
        search.observe(searched, searchCores, passedMillis);
        if (search.silentMillis() >= MOST_SILENT_MILLIS_ALONE) {
            policy = policy.with(policy.forecast().filter(Forecast::composed));
        }
        seeksOrder = composing ? seeksOrder : policy.seeksOrder(search.oneCoreMillis());
        composed = composed.after(composition.orElse(Progress.NONE), seeksOrder);
        idleMillis += searchCores > 0 || composing ? idleCores * passedMillis : 0;
    }

    /** Returns what the run in each {@link RunRole#lane} is entitled to. If none is due, and none is under way, the task has no answer. */
    public List<Entitlement> decide(Set<Circumstance> circumstances, int idleCores) {
        RaceStanding standing = search.against(composed);
        if (!hadSecondTrial && standing.searchedMillis() >= SECOND_TRIAL_MILLIS) {
            hadSecondTrial = true;
            givenUpMillis = givenUpMillis < MOST_SHORT_TRIAL_MILLIS ? 0 : givenUpMillis;
        }
        boolean roomForOne = circumstances.contains(Circumstance.ROOM_FOR_ONE);
        boolean mayCompose = !circumstances.contains(Circumstance.COMPOSITION_FAILED);
        boolean maySearch = !circumstances.contains(Circumstance.SEARCH_FAILED);
        boolean lacksRoom = !maySearch || circumstances.contains(Circumstance.SEARCH_LACKS_ROOM);
        boolean searching = searchCores > 0;
        // No checkpoint holds what a search does after its last state.
        boolean counted = searching && searchPhase.compareTo(Progress.Phase.SEARCHING) > 0;
        boolean hasTurn = mayCompose
                && !(roomForOne && counted)
                && (composing
                        ? policy.mayCompose(standing, lacksRoom)
                        : searchPhase != Progress.Phase.TRACING
                                && policy.mayStartComposing(standing, givenUpMillis, lacksRoom));
        boolean inTurn = !searchHasYielded && standing.searchedMillis() > 0;
        // One that starts again on a spare core has earned no second head start. Else the two would stop each other for
        // ever.
        compositionIsBehind =
                !hasTurn || (compositionIsBehind && !policy.mayStartComposing(standing, givenUpMillis, lacksRoom));
        boolean mayWorkBeside = !roomForOne && (compositionIsBehind || policy.maySearch(standing, inTurn));
        boolean searches = maySearch && (!hasTurn || counted || mayWorkBeside);
        searchHasYielded = !searches;
        if (!hasTurn) {
            givenUpMillis = Math.max(givenUpMillis, composed.preparationMillis() + composed.millis());
        }

        long longShots = roomForOne || !maySearch ? 0 : idleMillis / IDLE_MILLIS_PER_LONG_SHOT;
        boolean composes = hasTurn
                || (mayCompose
                        && circumstances.contains(Circumstance.SEARCH_IS_SPREAD)
                        && policy.groupSparesCore(standing, searchCores, composing));
        List<Entitlement> lanes = new ArrayList<>();
        lanes.add(
                !searches && maySearch && !roomForOne && policy.groupMayWin(standing, idleCores)
                        ? Entitlement.IDLE_CORES
                        : entitlement(searches && !(roomForOne && composing), longShots > 0));
        lanes.add(entitlement(composes && !(roomForOne && searching), mayCompose && longShots > 0));
        helpers = Math.max(helpers, policy.deservesHelp(standing) ? helpersWanted() : 0);
        boolean helped = mayCompose && !roomForOne;
        for (int further = 1; lanes.size() < RunRole.LANES; further++) {
            lanes.add(entitlement(false, helped && further <= helpers));
        }
        return lanes;
    }

    private int helpersWanted() {
        if (judging) {
            return composed.millis() >= LEAST_MILLIS_FOR_JUDGING_HELP ? claims - 1 : 0;
        }
        return !composed.allKnown() && composed.millis() >= LEAST_MILLIS_FOR_COUNTING_HELP
                ? CountSharing.Way.OTHERS.size()
                : 0;
    }

    private static Entitlement entitlement(boolean due, boolean longShot) {
        if (due) {
            return Entitlement.DUE;
        }
        return longShot ? Entitlement.ONE_IDLE_CORE : Entitlement.NONE;
    }

    /** Whether a composition that starts now tries several orders first. */
    public boolean seeksOrder() {
        return seeksOrder;
    }

    /** Returns the forecast for similar tasks, given what the winner took. It names the cheaper method, which a group may have outrun. */
    public Forecast lesson(Forecast winner) {
        if (winner.composed()) {
            // A further composition may have won on the count of the first.
            long firstMillis = helpers > 0 ? composed.preparationMillis() + composed.millis() : 0;
            return new Forecast(true, Math.max(winner.cpuMillis(), firstMillis), winner.usefulCores());
        }
        Forecast searched = search.forecast(winner.cpuMillis());
        return policy.cheaperThanWinner(composed, searched.cpuMillis())
                .filter(_ -> composing)
                .orElse(searched);
    }
}
