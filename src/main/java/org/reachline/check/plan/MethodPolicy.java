package org.reachline.check.plan;

import java.util.Optional;

/**
 * Decides which of composition and search may work on a task at a given {@link RaceStanding}. Immutable, and free of clocks.
 *
 * <p>The method that answered a similar task works alone, until it has taken far longer than it did then. After that, all follows
 * from one estimate: how long the search would take for the states that composition knows of. Composition <i>leads</i> while it
 * has taken much less. The method that is behind gets a small share of the time, so a wrong estimate costs a bounded factor. The
 * constants are measured in {@code journal/choosing-a-method.md}.
 *
 * @param timed whether the task has clocks, so that a search handles many states at a time
 * @param hasClaims whether there is more to do than count
 */
record MethodPolicy(boolean timed, boolean hasClaims, Optional<Forecast> forecast) {
    /** Within this, composition answers most small tasks. */
    private static final long QUICK_MILLIS = 400;

    /** A forecast holds until its method has taken this many times as long, and a little more. */
    private static final int FORECAST_TOLERANCE = 3;

    private static final long FORECAST_SLACK_MILLIS = 2_500;

    /** A search starts narrow, so the forecast's cores count for this part of the forecast's time. */
    private static final double WIDENING_PART = 0.25;

    /** No forecast by itself keeps other cores from searching for longer. */
    private static final long MOST_MILLIS_ALONE = 10_000;

    /** Until it has all states, composition must be this much faster to lead. It also counts moments of waiting, and has more left to do. */
    private static final double LEAD = 4;

    /** It must be this much faster to make a group needless, and this much if it was forecast or the search has lacked memory. */
    private static final double LEAD_OVER_GROUPS = 50;

    private static final double LEAD_OVER_DOUBTFUL_GROUPS = 10;

    /** A quick composition may take this many times as long as its count in any case. In a cold process, a search takes as long to start. */
    private static final int FINISHING_FACTOR = 5;

    private static final long MOST_FINISHING_MILLIS = 8_000;

    /** With claims, a search takes about this many times as long as for its count. */
    private static final double JUDGING_FACTOR = 3;

    /** The part of the search's time that a composition gets while it is behind. A plain net may show no states until its order is found. */
    private static final double TIMED_COMPOSITION_SHARE = 0.05;

    private static final double UNTIMED_COMPOSITION_SHARE = 0.15;

    /** One that rests waits until its share has grown so much, since each turn costs a group two moves. */
    private static final double TURN_GROWTH = 1.5;

    /** One that has lost its memory starts again when its share is this many times what it had taken. */
    private static final int RESTART_GROWTH = 4;

    /** The part of a leading composition's time that the search gets, and the part if there is little doubt of the lead. */
    private static final double SEARCH_SHARE = 0.1;

    private static final double SURE_SEARCH_SHARE = 0.02;

    /** A search that would get less than this is not worth starting. */
    private static final long LEAST_SEARCH_MILLIS = 200;

    private static final long LEAST_SURE_SEARCH_MILLIS = 1_000;

    /** Trying orders costs little beside this much work. */
    private static final long LONG_MILLIS = 15_000;

    /** Composition has stalled once it has found no more states for this long, and for some times as long as it took. */
    private static final long LEAST_STALL_MILLIS = 60_000;

    private static final int STALL_FACTOR = 3;

    /** Once the search is out of room, composition may go on until it has had this many times the search's time. */
    private static final int LAST_CHANCE_FACTOR = 4;

    private static final double LAST_CHANCE_LEAD = 3;
    private static final long LEAST_LAST_CHANCE_MILLIS = 2_000;
    private static final long MOST_LAST_CHANCE_MILLIS = 60_000;

    /** A composition that has all states in this many times less than a search's whole time is taken to be the cheaper. */
    private static final int CHEAPER_FACTOR = 5;

    /** What a composition may take if the user allows no search: a fixed time, and that of a slow search. */
    private static final long FORCED_MILLIS = 120_000;

    private static final double FORCED_MILLIS_PER_STATE = 150e-6;

    /** A search starts slowly, so it is taken to have a typical speed at first. That fades as it runs. */
    private static final double TIMED_STATES_PER_MILLI = 20_000;

    private static final double UNTIMED_STATES_PER_MILLI = 2_000;
    private static final double FADING_MILLIS = 2_000;

    /** A slower start than this part of the typical speed is put down to cold code. */
    private static final double SLOWEST_START = 0.05;

    /** Returns the search's time at which the first composition starts. */
    long startMillis() {
        return toleratedMillis(false);
    }

    /** Returns the same for the composition after one that was ended at this standing. */
    long restartMillis(RaceStanding standing) {
        return Math.max(RESTART_GROWTH * standing.searchedMillis(), (long)
                (RESTART_GROWTH / compositionShare() * standing.composed().millis()));
    }

    /** Returns the cores that the search will soon have use for, however narrow it is now. */
    int expectedCores(long searchedMillis) {
        return forecast.filter(past -> !past.composed() && searchedMillis < WIDENING_PART * past.cpuMillis())
                .map(Forecast::usefulCores)
                .orElse(1);
    }

    /** Whether a composition that starts now will have time enough to try other orders first. */
    boolean seeksOrder(long searchedMillis) {
        return searchedMillis * compositionShare() > LONG_MILLIS
                || forecast.filter(past -> past.composed() && past.cpuMillis() > LONG_MILLIS)
                        .isPresent();
    }

    /** Whether composition promises to answer before a search on one core. Once it has all states, it may take what the search still would. */
    boolean compositionLeads(RaceStanding standing) {
        Composing.Standing composed = standing.composed();
        return composed.millis() < headStartMillis()
                || (composed.allKnown()
                        ? composed.millis()
                                < Math.max(searchMillis(standing) - standing.searchedMillis(), (double)
                                        Math.min(FINISHING_FACTOR * composed.countMillis(), MOST_FINISHING_MILLIS))
                        : isFaster(standing, LEAD));
    }

    /**
     * Whether it promises to answer before a search on many cores too, so that the task has no use for them. A search that
     * was forecast is not given up on a promise: its group would have to shrink, and mostly to grow again.
     */
    boolean compositionLeadsGroups(RaceStanding standing) {
        return startMillis() == 0
                && (standing.composed().millis() < headStartMillis()
                        ? compositionLeadsRetry(standing)
                        : isFaster(standing, LEAD_OVER_GROUPS));
    }

    /** Whether it is worth waiting for, though a search that has run out of memory could start again on more nodes. */
    boolean compositionLeadsRetry(RaceStanding standing) {
        return standing.composed().millis() < Math.min(headStartMillis(), MOST_MILLIS_ALONE)
                || isFaster(standing, LEAD_OVER_DOUBTFUL_GROUPS);
    }

    /** It gets as much time as the search if it has stalled with a lead, or the search shows nothing, since nothing tells which of them is hopeless. */
    boolean mayCompose(RaceStanding standing, boolean resting) {
        long millis = standing.composed().millis();
        double share =
                (standing.searchedStates() == 0 || searchMillis(standing) > LEAD * millis) ? 1 : compositionShare();
        return compositionLeads(standing) || (resting ? TURN_GROWTH : 1) * millis < share * standing.searchedMillis();
    }

    /** A search also runs behind a leading composition, since only it can tell its own speed, or prove a net unbounded. */
    boolean maySearch(RaceStanding standing, int cores) {
        if (cores > 1 ? !compositionLeadsGroups(standing) : !compositionLeads(standing)) {
            return true;
        }
        long millis = standing.composed().millis();
        boolean sure = standing.composed().allKnown() || millis < headStartMillis();
        return sure
                ? SURE_SEARCH_SHARE * millis > Math.max(LEAST_SURE_SEARCH_MILLIS, standing.searchedMillis())
                : SEARCH_SHARE * millis > Math.max(LEAST_SEARCH_MILLIS, standing.searchedMillis());
    }

    /** Whether a composition goes on while the search has no room. */
    boolean hasLastChance(RaceStanding standing) {
        long lastChanceMillis = Math.clamp(
                LAST_CHANCE_FACTOR * standing.searchedMillis(), LEAST_LAST_CHANCE_MILLIS, MOST_LAST_CHANCE_MILLIS);
        return standing.composed().millis() <= lastChanceMillis
                || compositionLeads(standing)
                || isFaster(standing, LAST_CHANCE_LEAD);
    }

    /** Returns a forecast of composition if that looks cheaper than the search which has outrun it, as a group may. */
    Optional<Forecast> cheaperThanWinner(RaceStanding standing) {
        Composing.Standing composed = standing.composed();
        return forecast.filter(past -> past.composed()
                        && composed.millis() < past.cpuMillis()
                        && past.cpuMillis() < standing.searchedMillis())
                .or(() -> Optional.of(new Forecast(true, composed.millis(), 1))
                        .filter(_ -> composed.allKnown()
                                && CHEAPER_FACTOR * Math.max(composed.millis(), composed.countMillis())
                                        < standing.searchedMillis()));
    }

    /** Whether a composition goes on if the user allows no search. */
    static boolean allowsForced(Composing.Standing composed) {
        return composed.millis() <= FORCED_MILLIS + FORCED_MILLIS_PER_STATE * composed.states();
    }

    private long headStartMillis() {
        return Math.max(QUICK_MILLIS, toleratedMillis(true));
    }

    private long toleratedMillis(boolean composed) {
        return forecast.filter(past -> past.composed() == composed)
                .map(past -> FORECAST_TOLERANCE * past.cpuMillis() + FORECAST_SLACK_MILLIS)
                .orElse(0L);
    }

    private double compositionShare() {
        return timed ? TIMED_COMPOSITION_SHARE : UNTIMED_COMPOSITION_SHARE;
    }

    /** A composition that has long found no more states promises nothing, unless there are no more to find. */
    private boolean isFaster(RaceStanding standing, double factor) {
        Composing.Standing composed = standing.composed();
        boolean stalled = !composed.allKnown()
                && composed.millis() - composed.grownAtMillis()
                        > Math.max(LEAST_STALL_MILLIS, STALL_FACTOR * composed.grownAtMillis());
        return !stalled && searchMillis(standing) > factor * composed.millis();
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
