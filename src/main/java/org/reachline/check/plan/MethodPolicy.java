package org.reachline.check.plan;

import java.util.Optional;

/**
 * Decides which of composition and search may work on a task at a given {@link Standing}. Immutable, and free of clocks.
 *
 * <p>The method that finds states faster leads and works without pause. The other gets a small share of the leader's
 * processor time, in which it may still answer or take the lead. Composition leads at first, for a short trial or for
 * about as long as it took on a similar task. The constants are measured in {@code journal/choosing-a-method.md}.
 */
final class MethodPolicy {
    /** Within this, composition answers most small tasks, and shows how fast it is on large ones. */
    private static final long TRIAL_MILLIS = 900;

    /** A forecast holds until its method has taken this many times as long. */
    private static final int FORECAST_TOLERANCE = 2;

    /** No forecast keeps other cores from searching for longer. */
    private static final long MOST_MILLIS_ALONE_BY_FORECAST = 8_000;

    /** Composition must be this much faster to lead: it also counts moments of waiting, and has edges and paths to do. */
    private static final double MARGIN = 5;

    /** And this much more so while a forecast holds that the search wins: pausing a group scatters it. */
    private static final double MARGIN_AGAINST_FORECAST = 20;

    /** What a search gains from the cores that a task may get: 32 at first, and hundreds once it has lasted. */
    private static final double LEAST_GROUP_SPEEDUP = 10;

    private static final double MOST_GROUP_SPEEDUP = 50;
    private static final double GROUP_SPEEDUP_PER_MILLI = 0.002;

    private static final double COMPOSITION_SHARE = 0.2;
    private static final double COMPOSITION_SHARE_AGAINST_FORECAST = 0.05;
    private static final double SEARCH_SHARE = 0.1;

    /** A search that would get less than this is not worth starting. */
    private static final long LEAST_SEARCH_MILLIS = 200;

    /** A group this large can spare one core for composition, which would otherwise hold up one of its workers. */
    private static final int CORES_THAT_SPARE_ONE = 8;

    /** A search starts slowly, so it is credited with this much time at a typical speed. The credit fades as it runs. */
    private static final double PRIOR_MILLIS = 1_000;

    private static final double PRIOR_FADING_MILLIS = 3_000;
    private static final double TIMED_STATES_PER_MILLI = 10_000;
    private static final double UNTIMED_STATES_PER_MILLI = 2_000;

    private final double typicalStatesPerMilli;
    private final double groupMargin;
    private final long headStartMillis;
    private final long expectedSearchMillis;

    /** {@code timed} tells whether the task has clocks, so that a search handles many states at a time. */
    MethodPolicy(boolean timed, Optional<Forecast> forecast) {
        typicalStatesPerMilli = timed ? TIMED_STATES_PER_MILLI : UNTIMED_STATES_PER_MILLI;
        groupMargin = timed ? MARGIN : 1;
        headStartMillis = forecast.map(past -> past.composed() ? TRIAL_MILLIS + tolerated(past) : 0)
                .orElse(TRIAL_MILLIS);
        expectedSearchMillis = forecast.filter(past -> !past.composed())
                .map(MethodPolicy::tolerated)
                .orElse(0L);
    }

    /** Whether composition promises to answer before a search on one core. */
    boolean compositionLeads(Standing standing) {
        return standing.composedMillis() < Math.max((double) headStartMillis, searchMillis(standing) / MARGIN);
    }

    /** Whether it promises to answer before a search on many cores too, so that the task has no use for them. */
    boolean compositionLeadsGroups(Standing standing) {
        return leadsGroups(standing, groupMargin);
    }

    /** The same without a margin, for a search that would have to start again on more nodes. */
    boolean compositionLeadsRetry(Standing standing) {
        return leadsGroups(standing, 1);
    }

    /** Whether the search should leave one of some cores to composition. */
    boolean sparesCore(Standing standing, int cores) {
        return cores >= CORES_THAT_SPARE_ONE || (cores > 1 && compositionLeads(standing));
    }

    boolean mayCompose(Standing standing, int cores) {
        long expected = Math.min(standing.searchedMillis(), expectedSearchMillis);
        double share = COMPOSITION_SHARE_AGAINST_FORECAST * expected
                + COMPOSITION_SHARE * (standing.searchedMillis() - expected);
        return compositionLeads(standing)
                || sparesCore(standing, cores)
                || standing.composedMillis() < headStartMillis + share;
    }

    /** A search also runs behind a leading composition, since only it can tell its own speed, or prove a net unbounded. */
    boolean maySearch(Standing standing, int cores) {
        boolean behind = cores > 1 ? compositionLeadsGroups(standing) : compositionLeads(standing);
        double share = SEARCH_SHARE * (standing.composedMillis() - millisAlone());
        return !behind || share > Math.max(LEAST_SEARCH_MILLIS, standing.searchedMillis());
    }

    private boolean leadsGroups(Standing standing, double margin) {
        double speedup = Math.clamp(
                GROUP_SPEEDUP_PER_MILLI * standing.composedMillis(), LEAST_GROUP_SPEEDUP, MOST_GROUP_SPEEDUP);
        return standing.composedMillis() < Math.max((double) millisAlone(), searchMillis(standing) / speedup / margin);
    }

    private long millisAlone() {
        return Math.min(headStartMillis, MOST_MILLIS_ALONE_BY_FORECAST);
    }

    /** Returns the time that a search on one core needs for the states that composition knows of. */
    private double searchMillis(Standing standing) {
        double priorMillis = PRIOR_MILLIS * Math.exp(-standing.searchedMillis() / PRIOR_FADING_MILLIS);
        double statesPerMilli = (standing.searchedStates() + typicalStatesPerMilli * priorMillis + 1)
                / (standing.searchedMillis() + priorMillis);
        double margin = standing.searchedMillis() < expectedSearchMillis ? MARGIN_AGAINST_FORECAST : 1;
        return standing.knownStates() / statesPerMilli / margin;
    }

    private static long tolerated(Forecast past) {
        return FORECAST_TOLERANCE * past.cpuMillis();
    }
}
