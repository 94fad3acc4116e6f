package org.reachline.check.plan;

import java.util.Optional;

/**
 * Decides which of composition and search may work on a task at a given {@link RaceStanding}. Immutable, and free of clocks.
 *
 * <p>The method that answered a similar task works alone, until it has taken far longer than it did then. Otherwise
 * composition gets a trial, and goes on only while it finds states much faster than the search. A policy is for one
 * trial; a composition that was dropped gets a longer one if the search lasts. The constants are measured in {@code
 * journal/choosing-a-method.md}.
 *
 * @param timed whether the task has clocks, so that a search handles many states at a time
 * @param startMillis the search's time at which the trial begins
 * @param headStartMillis for how long composition leads whatever it finds
 * @param trialMillis for how long composition is kept though it does not lead
 * @param seeksOrder whether the task is known to be long enough for composition to try other orders first
 */
record MethodPolicy(boolean timed, long startMillis, long headStartMillis, long trialMillis, boolean seeksOrder) {
    /** Within this, composition answers most small tasks. */
    private static final long QUICK_MILLIS = 600;

    /** Within this, it shows how fast it is on large ones. */
    private static final long TIMED_TRIAL_MILLIS = 2_500;

    /** A plain net takes longer, since several orders of its places are tried. */
    private static final long UNTIMED_TRIAL_MILLIS = 5_000;

    private static final int TRIAL_GROWTH = 4;

    /** A forecast holds until its method has taken this many times as long. */
    private static final int FORECAST_TOLERANCE = 3;

    /** No forecast keeps other cores from searching for longer. */
    private static final long MOST_MILLIS_ALONE = 10_000;

    /** Composition must be this much faster to lead: it also counts moments of waiting, and has edges and paths to do. */
    private static final double LEAD = 5;

    /** The lead that it needs shrinks to this after its trial, since ever more of its work is behind it. */
    private static final double LATE_LEAD = 2.5;

    /** One that was dropped though it was this much faster may lead in a better order, and soon gets a second trial. */
    private static final double NEAR_MISS = 1.2;

    /** Trying orders costs little beside this much work. */
    private static final long LONG_MILLIS = 15_000;

    /** Until it has built its components, and perhaps tried some orders, a composition shows no states. */
    private static final long PREPARATION_MILLIS = 800;

    private static final long PREPARATION_WITH_ORDERS_MILLIS = 2_500;

    /** This is enough once it has found all states. */
    private static final double LEAD_WITH_ALL_KNOWN = 2;

    /** It must be this much faster to be waited for when the search has run out of memory and could start again on more nodes. */
    private static final double LEAD_OVER_RETRY = 10;

    /** And this much faster to make a group of any size needless. */
    private static final double LEAD_OVER_GROUPS = 50;

    /** On a single core, the method that is behind gets this part of the other's time. */
    private static final double COMPOSITION_SHARE = 0.15;

    private static final double SEARCH_SHARE = 0.1;

    /** A search that would get less than this is not worth starting. */
    private static final long LEAST_SEARCH_MILLIS = 200;

    private static final long LEAST_SEARCH_MILLIS_WITH_ALL_KNOWN = 1_000;

    /** A search starts slowly, so it is credited with this much time at a typical speed. The credit fades as it runs. */
    private static final double PRIOR_MILLIS = 1_000;

    private static final double PRIOR_FADING_MILLIS = 3_000;
    private static final double TIMED_STATES_PER_MILLI = 20_000;
    private static final double UNTIMED_STATES_PER_MILLI = 2_000;

    static MethodPolicy first(boolean timed, Optional<Forecast> forecast) {
        long trialMillis = timed ? TIMED_TRIAL_MILLIS : UNTIMED_TRIAL_MILLIS;
        if (forecast.isEmpty()) {
            return new MethodPolicy(timed, 0, QUICK_MILLIS, trialMillis, false);
        }
        Forecast past = forecast.orElseThrow();
        long toleratedMillis = FORECAST_TOLERANCE * past.cpuMillis() + trialMillis;
        return past.composed()
                ? new MethodPolicy(timed, 0, toleratedMillis, toleratedMillis, past.cpuMillis() > LONG_MILLIS)
                : new MethodPolicy(timed, toleratedMillis, 0, trialMillis, false);
    }

    /** Returns the policy for the trial after one that was dropped at this standing. */
    MethodPolicy next(RaceStanding standing) {
        if (timed && !seeksOrder && !standing.allKnown() && isFaster(standing, NEAR_MISS)) {
            long soonMillis = Math.max(standing.searchedMillis(), LONG_MILLIS);
            return new MethodPolicy(timed, soonMillis, 0, TIMED_TRIAL_MILLIS, true);
        }
        long longerMillis = TRIAL_GROWTH * standing.composedMillis();
        long dueMillis = Math.max(TRIAL_GROWTH * standing.searchedMillis(), (long) (longerMillis / COMPOSITION_SHARE));
        return new MethodPolicy(timed, dueMillis, 0, longerMillis, true);
    }

    /** Whether composition promises to answer before a search on one core. One that soon has all states soon ends. */
    boolean compositionLeads(RaceStanding standing) {
        return standing.allKnown()
                ? standing.composedMillis() < trialMillis || isFaster(standing, LEAD_WITH_ALL_KNOWN)
                : standing.composedMillis() < headStartMillis || isFaster(standing, lead(standing));
    }

    /**
     * Whether it promises to answer before a search on many cores too, so that the task has no use for them. A search that
     * had begun before the trial is not given up on a promise: its group would have to shrink, and mostly to grow again.
     */
    boolean compositionLeadsGroups(RaceStanding standing) {
        return standing.composedMillis() < millisAlone() || (startMillis == 0 && isFaster(standing, LEAD_OVER_GROUPS));
    }

    boolean compositionLeadsRetry(RaceStanding standing) {
        return standing.composedMillis() < millisAlone() || isFaster(standing, LEAD_OVER_RETRY);
    }

    boolean dropsComposition(RaceStanding standing) {
        return standing.composedMillis() >= trialMillis && !compositionLeads(standing);
    }

    /** In a group composition has a core to itself, since every owner would wait for one that shared its core. */
    boolean mayCompose(RaceStanding standing, int cores) {
        double shareMillis = QUICK_MILLIS + COMPOSITION_SHARE * (standing.searchedMillis() - startMillis);
        return cores > 1 || compositionLeads(standing) || standing.composedMillis() < shareMillis;
    }

    /**
     * A search also runs behind a leading composition, since only it can tell its own speed, or prove a net unbounded. Once all
     * states are known, starting it would cost more than the rest of most compositions.
     */
    boolean maySearch(RaceStanding standing, int cores) {
        boolean behind = cores > 1 ? compositionLeadsGroups(standing) : compositionLeads(standing);
        double shareMillis = SEARCH_SHARE * (standing.composedMillis() - millisAlone());
        long leastMillis = standing.allKnown() ? LEAST_SEARCH_MILLIS_WITH_ALL_KNOWN : LEAST_SEARCH_MILLIS;
        return !behind || shareMillis > Math.max(leastMillis, standing.searchedMillis());
    }

    /** Returns how much of the time before its first state is not held against a composition. */
    long mostPreparationMillis() {
        return seeksOrder ? PREPARATION_WITH_ORDERS_MILLIS : PREPARATION_MILLIS;
    }

    private double lead(RaceStanding standing) {
        return Math.clamp(LEAD * trialMillis / (standing.composedMillis() + 1), LATE_LEAD, LEAD);
    }

    private long millisAlone() {
        return Math.min(headStartMillis, MOST_MILLIS_ALONE);
    }

    /** Whether a search on one core needs over {@code factor} times composition's time for the states that it knows of. */
    private boolean isFaster(RaceStanding standing, double factor) {
        double typicalStatesPerMilli = timed ? TIMED_STATES_PER_MILLI : UNTIMED_STATES_PER_MILLI;
        double priorMillis = PRIOR_MILLIS * Math.exp(-standing.searchedMillis() / PRIOR_FADING_MILLIS);
        double statesPerMilli = (standing.searchedStates() + typicalStatesPerMilli * priorMillis + 1)
                / (standing.searchedMillis() + priorMillis);
        return standing.knownStates() / statesPerMilli > factor * standing.composedMillis();
    }
}
