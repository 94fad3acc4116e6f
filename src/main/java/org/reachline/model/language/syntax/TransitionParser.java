package org.reachline.model.language.syntax;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.language.diagnostic.ModelException;

/** Parses a transition, with its arcs and tests. */
record TransitionParser(Tokens tokens) {
    Member.Transition transition(boolean anytime) {
        Name name = tokens.name();
        tokens.expect(":");
        List<Member.Arc> takes = arcs(true);
        tokens.expect("->");
        List<Member.Arc> puts = arcs(false);
        Member.Condition guard =
                tokens.accept("when") ? new GuardParser(tokens).guard() : new Member.Junction(true, List.of());
        if (anytime && tokens.at("on")) {
            throw new ModelException(
                    tokens.location(), "an 'anytime' transition is spontaneous, so it cannot have 'on'");
        }
        if (!tokens.accept("on")) {
            return new Member.Transition(name, takes, puts, guard, List.of(), false, anytime);
        }
        List<Name> triggers = new ArrayList<>(List.of(tokens.name()));
        boolean needsAll = tokens.at("and");
        while (tokens.accept(needsAll ? "and" : "or")) {
            triggers.add(tokens.name());
        }
        if (tokens.at("and") || tokens.at("or")) {
            throw new ModelException(tokens.location(), "the names after 'on' cannot mix 'and' with 'or'");
        }
        if (tokens.at("when")) {
            throw new ModelException(tokens.location(), "'when' must come before 'on'");
        }
        return new Member.Transition(name, takes, puts, guard, triggers, needsAll, false);
    }

    private List<Member.Arc> arcs(boolean timed) {
        boolean any = (tokens.at(SourceToken.Kind.NAME) && !PropertyParser.atMember(tokens))
                || tokens.at(SourceToken.Kind.NUMBER)
                || tokens.at("(");
        return any ? tokens.separated("+", () -> arc(timed)) : List.of();
    }

    private Member.Arc arc(boolean timed) {
        List<Operand> factors = new NumberParser(tokens).factors();
        if (!(factors.removeLast() instanceof Reference place)) {
            throw tokens.unexpected("'*'");
        }
        Operand weight = factors.isEmpty() ? new Numeral(1, place.location()) : NumberParser.product(factors);
        return interval(place.first(), weight, timed);
    }

    private Member.Arc interval(Name place, Operand weight, boolean timed) {
        if (!tokens.accept("[")) {
            return new Member.Arc(place, weight, new Numeral(0, place.location()), null);
        }
        if (!timed) {
            throw place.error("only an arc that takes tokens, left of '->', can have an interval");
        }
        Operand earliest = new NumberParser(tokens).number();
        tokens.expect(",");
        Operand latest = tokens.accept("inf") ? null : new NumberParser(tokens).number();
        tokens.expect("]");
        return new Member.Arc(place, weight, earliest, latest);
    }
}
