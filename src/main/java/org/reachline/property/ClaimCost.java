package org.reachline.property;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.reachline.model.Claim;
import org.reachline.model.StateFormula;

/**
 * What the form of a claim tells of its cost.
 *
 * @param pairs how many pairs of searches its formula needs. The usual forms need one, and so rival runs can order them freely.
 */
record ClaimCost(Kind kind, long pairs) {
    static final Comparator<ClaimCost> CHEAPEST_FIRST =
            Comparator.comparing(ClaimCost::kind).thenComparingLong(ClaimCost::pairs);

    /** From the cheapest to the dearest. */
    enum Kind {
        /** It is read from the set of all states. */
        NO_SEARCH,
        /** It needs the moves of each state, which may have no room where the states have. */
        MOVES,
        SOME_PATHS,
        ALL_PATHS,
        FAIR_PATHS
    }

    static ClaimCost of(Claim claim) {
        List<Kind> searches = new ArrayList<>();
        switch (claim) {
            case Claim.Holds holds -> addSearches(belowReachability(holds.formula()), searches);
            case Claim.Count count -> addSearches(count.formula(), searches);
            case Claim.Bound _ -> {}
            case Claim.Free _ -> searches.add(Kind.SOME_PATHS);
            case Claim.LeadsTo _ -> searches.add(Kind.ALL_PATHS);
        }
        Kind dearest = searches.isEmpty() ? Kind.NO_SEARCH : Collections.max(searches);
        return new ClaimCost(
                dearest == Kind.ALL_PATHS && claim.scope().hasFairness() ? Kind.FAIR_PATHS : dearest,
                Math.ceilDiv(searches.size() - Collections.frequency(searches, Kind.MOVES), 2));
    }

    private static StateFormula belowReachability(StateFormula formula) {
        StateFormula plain = formula instanceof StateFormula.Not(StateFormula denied) ? denied : formula;
        return plain instanceof StateFormula.ExistsUntil until
                        && until.through().equals(StateFormula.truth())
                ? until.goal()
                : plain;
    }

    private static void addSearches(StateFormula formula, List<Kind> searches) {
        switch (formula) {
            case StateFormula.Marking _ -> {}
            case StateFormula.Fires _, StateFormula.FiresUnless _, StateFormula.Deadlock _ -> searches.add(Kind.MOVES);
            case StateFormula.Not not -> addSearches(not.operand(), searches);
            case StateFormula.And and -> and.operands().forEach(operand -> addSearches(operand, searches));
            case StateFormula.ExistsNext next -> add(Kind.SOME_PATHS, searches, next.operand());
            case StateFormula.ExistsUntil until -> add(Kind.SOME_PATHS, searches, until.through(), until.goal());
            case StateFormula.AllUntil until -> add(Kind.ALL_PATHS, searches, until.through(), until.goal());
        }
    }

    private static void add(Kind search, List<Kind> searches, StateFormula... operands) {
        searches.add(search);
        for (StateFormula operand : operands) {
            addSearches(operand, searches);
        }
    }
}
