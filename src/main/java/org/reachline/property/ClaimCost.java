package org.reachline.property;

import com.google.common.collect.Comparators;
import java.util.List;
import org.reachline.model.Claim;
import org.reachline.model.StateFormula;

/** What the form of a claim tells of its cost, from the least to the most. */
enum ClaimCost {
    /** It is read from the set of all states. */
    NO_SEARCH,
    SOME_PATHS,
    ALL_PATHS,
    FAIR_PATHS;

    static ClaimCost of(Claim claim) {
        ClaimCost cost = switch (claim) {
            case Claim.Holds holds -> of(belowReachability(holds.formula()));
            case Claim.Count count -> of(count.formula());
            case Claim.Bound _ -> NO_SEARCH;
            case Claim.Free _ -> SOME_PATHS;
            case Claim.LeadsTo _ -> ALL_PATHS;
        };
        return cost == ALL_PATHS && claim.scope().hasFairness() ? FAIR_PATHS : cost;
    }

    private static StateFormula belowReachability(StateFormula formula) {
        StateFormula plain = formula instanceof StateFormula.Not(StateFormula denied) ? denied : formula;
        return plain instanceof StateFormula.ExistsUntil until
                        && until.through().equals(StateFormula.truth())
                ? until.goal()
                : plain;
    }

    private static ClaimCost of(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking _, StateFormula.Fires _, StateFormula.Deadlock _ -> NO_SEARCH;
            case StateFormula.Not not -> of(not.operand());
            case StateFormula.And and -> atLeast(NO_SEARCH, and.operands());
            case StateFormula.ExistsNext next -> atLeast(SOME_PATHS, List.of(next.operand()));
            case StateFormula.ExistsUntil until -> atLeast(SOME_PATHS, List.of(until.through(), until.goal()));
            case StateFormula.AllUntil _ -> ALL_PATHS;
        };
    }

    private static ClaimCost atLeast(ClaimCost least, List<StateFormula> parts) {
        ClaimCost cost = least;
        for (StateFormula part : parts) {
            cost = Comparators.max(cost, of(part));
        }
        return cost;
    }
}
