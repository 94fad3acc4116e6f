package org.reachline.check.comparison;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;

/** No wait of a {@code leads to} gets its response. It holds only because urgent switches, or its {@code unless}, end them all. */
record LostResponses(CutWaits cuts, FurtherChecks further) implements Easing {
    @Override
    public Stream<String> details(Property property, List<Property> counterparts) {
        boolean hasExcuse =
                property.claim() instanceof Claim.LeadsTo claim && claim.response() instanceof StateFormula.FiresUnless;
        return hasExcuse || cuts.mayBeForcedOff(property) ? Stream.of("") : Stream.empty();
    }

    @Override
    public CompletableFuture<Answers<Question>> ask(CheckedModel side, List<Question> questions) {
        Map<Question, Property> claims = new LinkedHashMap<>();
        for (Question question : questions) {
            claims.put(question, question.property.withClaim(neverAnswered((Claim.LeadsTo) question.property.claim())));
        }
        return further.judge(side.parsed, claims, verdict -> Optional.of(verdict.holds()));
    }

    /** A formula cannot speak of the state after a step, and only a step without an excuse may have a shortest time. */
    private static Claim neverAnswered(Claim.LeadsTo claim) {
        StateFormula response =
                claim.response() instanceof StateFormula.FiresUnless either ? either.steps() : claim.response();
        if (claim.trigger() instanceof StateFormula.Fires && response.equals(claim.response())) {
            return new Claim.LeadsTo(
                    claim.trigger(), claim.response(), Integer.MAX_VALUE, Claim.LeadsTo.NO_LIMIT, claim.scope());
        }
        StateFormula never = StateFormula.not(StateFormula.existsFinally(
                StateFormula.and(List.of(claim.trigger(), StateFormula.existsFinally(response)))));
        return new Claim.Holds(never, claim.scope().bearingOn(never));
    }

    @Override
    public String statement(Question question) {
        return "the response of property " + question.property.name() + " no longer comes";
    }
}
