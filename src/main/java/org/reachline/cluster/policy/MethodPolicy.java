package org.reachline.cluster.policy;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import java.util.Optional;
import org.reachline.check.plan.Forecast;

/**
 * Decides which of composition and search may work on a task at a given {@link RaceStanding}. Immutable, and free of clocks.
 *
 * <p>The method that answered a similar task works alone, until it has taken far longer than it did then. After that, all follows
 * from one estimate: how long the search would take for the states that composition knows of. Composition <i>leads</i> while it
 * has taken much less. The method that is behind gets a small share of the time, so a wrong estimate costs a bounded factor. The
 * constants are measured in {@code journal/choosing-a-method.md} and {@code journal/two-scheduled-runs.md}.
 *
 * @param timed whether the task has clocks, so that a search handles many states at a time
 * @param hasClaims whether there is more to do than count
 * @param maxStates the search ends without an answer beyond so many states, and a composition shows no more
 */
record MethodPolicy(boolean timed, boolean hasClaims, long maxStates, Optional<Forecast> forecast) {
    /** Within this, composition answers most small tasks. */
    private static final long QUICK_MILLIS = 400;

    /** A plain net often shows few states until just before it has all. So its composition may go on for so long beside the search. */
    private static final double UNTIMED_TRIAL_MILLIS = 2_000;

    /** A forecast holds until its method has taken this many times as long, and a little more. */
    private static final int FORECAST_TOLERANCE = 3;

    private static final long FORECAST_SLACK_MILLIS = 2_500;

    /** No forecast by itself keeps other cores from searching for longer. */
    private static final long MOST_MILLIS_ALONE = 10_000;

    /** Until it has all states, composition must be this much faster to lead. It also counts moments of waiting, and has more left to do. */
    private static final double LEAD = 4;

    /** It must be this much faster to leave idle cores idle, and this much if it was forecast. */
    private static final double LEAD_OVER_GROUPS = 50;

    private static final double LEAD_OVER_DOUBTFUL_GROUPS = 10;

    /** A quick composition may take this many times as long as its count in any case. In a cold process, a search takes as long to start. */
    private static final int FINISHING_FACTOR = 5;

    private static final long MOST_FINISHING_MILLIS = 8_000;

    /** With claims, a search takes about this many times as long as for its count. */
    private static final double JUDGING_FACTOR = 3;

    /** The part of the search's time that a composition gets while it is behind. A plain net may show no states until its order is found. */
    private static final double TIMED_COMPOSITION_SHARE = 0.05;

    private static final double UNTIMED_COMPOSITION_SHARE = 0.12;

    /** The part of a leading composition's time that the search gets, and the part if there is little doubt of the lead. */
    private static final double SEARCH_SHARE = 0.1;

    private static final double SURE_SEARCH_SHARE = 0.02;

    /** A search that would get less than this is not worth starting. */
    private static final long LEAST_SEARCH_MILLIS = 500;

    /** A method that is behind starts again once its share has grown so much, since a composition begins anew and a search must be loaded. */
    private static final int TURN_GROWTH = 2;

    /** A composition also starts again if the search proves so slow that it would lead for this many times as long as it has run. */
    private static final double REGAINED_LEAD = 1.5;

    /** A long search that has had this many times a leading composition's time goes on, since to suspend it costs about a tenth of its work. */
    private static final int SENIORITY = 10;

    /** A composition that has taken so long is not given up until the search has had this long to show its own speed. */
    private static final long DEAR_MILLIS = 1_500;

    private static final long TELLING_SEARCH_MILLIS = 4_000;

    /** A group of so many cores spares one for a composition. It takes more if its search was forecast, and is on time. */
    private static final int LEAST_GROUP = 8;

    private static final int LEAST_FORECAST_GROUP = 24;

    /** An edit can multiply a search's time and leave a composition's as it was. So this part of a forecast is staked on one trial. */
    private static final double STAKE = 0.03;

    /** Trying orders costs little beside this much work. */
    private static final long LONG_MILLIS = 15_000;

    /** Composition has stalled once it has found no more states for this long, and for some times as long as it took. */
    private static final long LEAST_STALL_MILLIS = 60_000;

    private static final int STALL_FACTOR = 3;

    /** Once the search is out of room, composition may go on until it has had this many times the search's time. */
    private static final int LAST_CHANCE_FACTOR = 4;

    private static final double LAST_CHANCE_LEAD = 3;
    private static final long LEAST_LAST_CHANCE_MILLIS = 3_000;
    private static final long MOST_LAST_CHANCE_MILLIS = 60_000;

    /** A composition that has all states in this many times less than a search's whole time is taken to be the cheaper. */
    private static final int CHEAPER_FACTOR = 3;

    /** A search starts slowly, so it is taken to have a typical speed at first. That fades as it runs. */
    private static final double TIMED_STATES_PER_MILLI = 20_000;

    private static final double UNTIMED_STATES_PER_MILLI = 2_000;
    private static final double FADING_MILLIS = 2_000;

    /** A slower start than this part of the typical speed is put down to cold code. */
    private static final double SLOWEST_START = 0.05;

    MethodPolicy with(Optional<Forecast> other) {
        return new MethodPolicy(timed, hasClaims, maxStates, other);
    }

    /** Returns the search's time at which the first composition starts. */
    private long startMillis() {
        return toleratedMillis(false);
    }

    /** Whether a composition that starts now will have time enough to try other orders first. */
    boolean seeksOrder(long searchedMillis) {
        return searchedMillis * compositionShare() > LONG_MILLIS
                || forecast.filter(past -> past.composed() && past.cpuMillis() > LONG_MILLIS)
                        .isPresent();
    }

    /** Whether a composition starts, after the longest so far was given up at {@code givenUpMillis}. */
    boolean mayStartComposing(RaceStanding standing, long givenUpMillis, boolean searchLacksRoom) {
        return (searchLacksRoom
                        || standing.searchedMillis()
                                >= (stakeMillis() > DEAR_MILLIS ? TELLING_SEARCH_MILLIS : startMillis()))
                && (allowedMillis(standing, searchLacksRoom) >= TURN_GROWTH * givenUpMillis
                        || leadMillis(standing) >= REGAINED_LEAD * givenUpMillis);
    }

    /** Whether one that is under way goes on. */
    boolean mayCompose(RaceStanding standing, boolean searchLacksRoom) {
        long millis = standing.composed().millis();
        boolean searchIsUntried = !searchLacksRoom
                && millis > DEAR_MILLIS
                && standing.searchedMillis() < Math.min(millis / 2, TELLING_SEARCH_MILLIS);
        return millis
                < Math.max(allowedMillis(standing, searchLacksRoom), searchIsUntried ? 2 * leadMillis(standing) : 0);
    }

    /** Whether a search works beside a composition. It has turns even behind one that leads, since only it can tell its own speed, or prove a net unbounded. */
    boolean maySearch(RaceStanding standing, boolean inTurn) {
        long millis = standing.composed().millis();
        long searched = standing.searchedMillis();
        if (searched < startMillis() || !leads(standing)) {
            return true;
        }
        boolean sure = standing.composed().allKnown() || millis < headStartMillis(standing);
        double shareMillis = (sure ? SURE_SEARCH_SHARE : SEARCH_SHARE) * millis;
        return inTurn
                ? searched < Math.max(shareMillis, standing.searchedStates() == 0 ? (double) TELLING_SEARCH_MILLIS : 0)
                        || searched > Math.max(SENIORITY * millis, TELLING_SEARCH_MILLIS)
                : shareMillis > Math.max(LEAST_SEARCH_MILLIS, TURN_GROWTH * searched);
    }

    /**
     * Whether a composition runs beside a group all the time. The group's last core gains it little, and a composition that shows few states
     * may still be first. Groups often shrink for a moment, so one that is under way goes on while it is the lesser part of the whole cost.
     */
    boolean groupSparesCore(RaceStanding standing, int cores, boolean composing) {
        long searched = standing.searchedMillis();
        int leastCores = searched < startMillis() ? LEAST_FORECAST_GROUP : LEAST_GROUP;
        return cores >= leastCores || (composing && standing.composed().millis() * leastCores / 2 < searched);
    }

    /** Whether a composition is likely enough to get to its properties that others should help it with them. */
    boolean deservesHelp(RaceStanding standing) {
        return standing.composed().allKnown() || (standing.composed().millis() > DEAR_MILLIS && leads(standing));
    }

    /** Whether a search on many cores promises to end before the composition that is under way. */
    boolean groupMayWin(RaceStanding standing, int cores) {
        long millis = standing.composed().millis();
        double lead = millis < headStartMillis(standing) ? LEAD_OVER_DOUBTFUL_GROUPS : LEAD_OVER_GROUPS;
        return millis >= Math.min(headStartMillis(standing), MOST_MILLIS_ALONE)
                && searchMillis(standing) - standing.searchedMillis() < Math.max(lead, cores / 2.0) * millis;
    }

    /** Returns a forecast of composition if that looks cheaper than the search which has outrun it, as a group may. */
    Optional<Forecast> cheaperThanWinner(CompositionStanding composed, long searchedMillis) {
        long millis = Math.max(composed.millis(), composed.countMillis());
        return forecast.filter(
                        past -> past.composed() && millis < past.cpuMillis() && past.cpuMillis() < searchedMillis)
                .or(() -> Optional.of(new Forecast(true, millis, 1))
                        .filter(_ -> composed.allKnown() && CHEAPER_FACTOR * millis < searchedMillis));
    }

    private boolean leads(RaceStanding standing) {
        long millis = standing.composed().millis();
        return millis < headStartMillis(standing)
                || (millis < leadMillis(standing) && !hasStalled(standing.composed()));
    }

    /** Returns what a line that was searched may spend on finding out whether its composition is now far cheaper. */
    private double stakeMillis() {
        return forecast.filter(past -> !past.composed())
                .map(past -> STAKE * past.cpuMillis())
                .orElse(0.0);
    }

    /** Cold code and large models make both the preparation and the count slow. So a count may take as long as its preparation did. */
    private long headStartMillis(RaceStanding standing) {
        return Longs.max(QUICK_MILLIS, standing.composed().preparationMillis(), toleratedMillis(true));
    }

    private long toleratedMillis(boolean composed) {
        return forecast.filter(past -> past.composed() == composed)
                .map(past -> FORECAST_TOLERANCE * past.cpuMillis() + FORECAST_SLACK_MILLIS)
                .orElse(0L);
    }

    private double compositionShare() {
        return timed ? TIMED_COMPOSITION_SHARE : UNTIMED_COMPOSITION_SHARE;
    }

    /**
     * Returns the time up to which a composition leads. Once it has all states, it may take what the search still would, or as long as that
     * has overrun its estimate.
     */
    private double leadMillis(RaceStanding standing) {
        CompositionStanding composed = standing.composed();
        return composed.allKnown()
                ? Math.max(Math.abs(searchMillis(standing) - standing.searchedMillis()), (double)
                        Math.min(FINISHING_FACTOR * composed.countMillis(), MOST_FINISHING_MILLIS))
                : searchMillis(standing) / LEAD;
    }

    /** Returns the time that a composition may take. Beside a search that shows nothing it gets as much, since either may be hopeless. */
    private double allowedMillis(RaceStanding standing, boolean searchLacksRoom) {
        long searched = standing.searchedMillis();
        double lastChance = Math.max(
                (double) Math.clamp(LAST_CHANCE_FACTOR * searched, LEAST_LAST_CHANCE_MILLIS, MOST_LAST_CHANCE_MILLIS),
                searchMillis(standing) / LAST_CHANCE_LEAD);
        return Doubles.max(
                (double) headStartMillis(standing),
                timed ? 0 : UNTIMED_TRIAL_MILLIS,
                leadMillis(standing),
                stakeMillis(),
                (standing.searchedStates() == 0 ? 1 : compositionShare()) * searched,
                searchLacksRoom ? lastChance : 0);
    }

    /** A composition that has long found no more states promises nothing, unless there are no more to find, or to show. */
    private boolean hasStalled(CompositionStanding composed) {
        return !composed.allKnown()
                && composed.states() < maxStates
                && composed.millis() - composed.grownAtMillis()
                        > Math.max(LEAST_STALL_MILLIS, STALL_FACTOR * composed.grownAtMillis());
    }

    /** Estimates the time that a search on one core takes for the states that composition knows of, and for the claims if those are all. */
    private double searchMillis(RaceStanding standing) {
        double typical = timed ? TIMED_STATES_PER_MILLI : UNTIMED_STATES_PER_MILLI;
        double measured = (standing.searchedStates() + 1.0) / (standing.countingMillis() + 1.0);
        double doubt = Math.exp(-standing.countingMillis() / FADING_MILLIS);
        double statesPerMilli =
                Math.pow(typical, doubt) * Math.pow(Math.max(doubt * SLOWEST_START * typical, measured), 1 - doubt);
        long found = Math.min(standing.composed().states(), standing.searchedStates());
        double countMillis = found / measured + (standing.composed().states() - found) / statesPerMilli;
        return hasClaims && standing.composed().allKnown() ? JUDGING_FACTOR * countMillis : countMillis;
    }
}
