package org.reachline.model.language.syntax;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;

/** Parses a transition, with its arcs and tests. */
record TransitionParser(Tokens tokens) {
    /** The names after {@code on}. */
    private record Triggers(Template<List<Name>> names, boolean needsAll) {}

    Template<List<Member>> transition(boolean anytime) {
        DeclaredName declared = new NameParser(tokens).declared();
        tokens.expect(":");
        Template<List<Member.Arc>> takes = arcs(true);
        tokens.expect("->");
        Template<List<Member.Arc>> puts = arcs(false);
        Template<Member.Condition> guard =
                tokens.accept("when") ? new GuardParser(tokens).guard() : _ -> new Member.Junction(true, List.of());
        if (anytime && tokens.at("on")) {
            throw new ModelException(
                    tokens.location(), "an 'anytime' transition is spontaneous, so it cannot have 'on'");
        }
        Triggers triggers = tokens.accept("on") ? triggers() : new Triggers(_ -> List.of(), false);
        return declared.each(
                tokens,
                (name, scope) -> new Member.Transition(
                        name,
                        takes.in(scope),
                        puts.in(scope),
                        guard.in(scope),
                        triggers.names().in(scope),
                        triggers.needsAll(),
                        anytime));
    }

    private Triggers triggers() {
        Location start = tokens.location();
        Set<String> words = new HashSet<>();
        List<Template<List<Name>>> items = new ArrayList<>(List.of(trigger(words)));
        while (tokens.at("and") || tokens.at("or")) {
            join(words, tokens.text());
            items.add(trigger(words));
        }
        if (tokens.at("when")) {
            throw new ModelException(tokens.location(), "'when' must come before 'on'");
        }
        return new Triggers(
                scope -> {
                    List<Name> names = Template.<Name>concatenated(items).in(scope);
                    if (names.isEmpty()) {
                        throw new ModelException(
                                scope.locate(start), "no event is left after 'on'; put the transition in an 'if'");
                    }
                    return names;
                },
                words.contains("and"));
    }

    private Template<List<Name>> trigger(Set<String> words) {
        if (!Lookahead.atQuantifier(tokens)) {
            return new NameParser(tokens).indexed().map(List::of);
        }
        join(words, tokens.at("all") ? "and" : "or");
        return new LoopParser(tokens).quantified(new NameParser(tokens)::indexed);
    }

    /** Takes a token that joins names as the word does. */
    private void join(Set<String> words, String word) {
        if (words.add(word) && words.size() > 1) {
            throw new ModelException(tokens.location(), "the names after 'on' cannot mix 'and' with 'or'");
        }
        tokens.take();
    }

    private Template<List<Member.Arc>> arcs(boolean timed) {
        boolean any = (tokens.at(SourceToken.Kind.NAME) && !Lookahead.atMember(tokens))
                || tokens.at(SourceToken.Kind.NUMBER)
                || tokens.at("(");
        return Template.concatenated(any ? tokens.separated("+", () -> arcOrSum(timed)) : List.of());
    }

    private Template<List<Member.Arc>> arcOrSum(boolean timed) {
        if (!Lookahead.atLoop(tokens, "sum")) {
            return arc(timed).map(List::of);
        }
        tokens.take();
        return new LoopParser(tokens).quantified(() -> arc(timed));
    }

    private Template<Member.Arc> arc(boolean timed) {
        List<Template<Operand>> factors = new ArrayList<>();
        while (true) {
            if (tokens.at(SourceToken.Kind.NAME)) {
                Location start = tokens.location();
                Template<Name> name = new NameParser(tokens).indexed(true);
                if (!tokens.at("*")) {
                    return interval(
                            name,
                            factors.isEmpty() ? _ -> new Numeral(1, start) : NumberParser.product(factors),
                            timed,
                            start);
                }
                factors.add(NumberParser.variableOr(name.map(factor -> new Reference(List.of(factor)))));
            } else {
                factors.add(new NumberParser(tokens).factor());
            }
            tokens.expect("*");
        }
    }

    private Template<Member.Arc> interval(
            Template<Name> place, Template<Operand> weight, boolean timed, Location start) {
        if (!tokens.accept("[")) {
            return scope -> new Member.Arc(place.in(scope), weight.in(scope), new Numeral(0, start), null);
        }
        if (!timed) {
            throw new ModelException(start, "only an arc that takes tokens, left of '->', can have an interval");
        }
        Template<Operand> earliest = new NumberParser(tokens).number();
        tokens.expect(",");
        Template<Operand> latest = tokens.accept("inf") ? null : new NumberParser(tokens).number();
        tokens.expect("]");
        return scope -> new Member.Arc(
                place.in(scope), weight.in(scope), earliest.in(scope), latest == null ? null : latest.in(scope));
    }
}
