package org.reachline.model.language.syntax;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.language.diagnostic.ModelException;

/** Parses what stands between the braces of a module or configuration. */
record MemberParser(Tokens tokens) {
    List<Member> moduleBody() {
        return body(
                "input",
                "output",
                "place",
                "transition",
                "anytime",
                "instance",
                "connect",
                "invariant",
                "property",
                "fair",
                "rare",
                "}");
    }

    List<Member> configurationBody() {
        return body("instance", "connect", "remove", "disconnect", "invariant", "property", "}");
    }

    private List<Member> body(String... keywords) {
        tokens.expect("{");
        List<Member> members = new ArrayList<>();
        for (String keyword = tokens.expect(keywords); !keyword.equals("}"); keyword = tokens.expect(keywords)) {
            members.addAll(membersAfter(keyword, List.of(keywords)));
        }
        return members;
    }

    private List<Member> membersAfter(String keyword, List<String> keywords) {
        return switch (keyword) {
            case "input" -> inputs();
            case "output" -> List.of(output());
            case "place" -> tokens.separated(",", this::place);
            case "transition" -> List.of(new TransitionParser(tokens).transition(false));
            case "anytime" -> {
                tokens.expect("transition");
                yield List.of(new TransitionParser(tokens).transition(true));
            }
            case "instance" ->
                List.of(new Member.Instance(
                        nameBefore(":"), tokens.name(), tokens.parenthesized(new NumberParser(tokens)::number)));
            case "connect" -> connections();
            case "remove" -> removals();
            case "property" -> List.of(new Member.LocalProperty(new PropertyParser(tokens).property(keywords)));
            case "fair", "rare" -> List.of(new Member.LocalFairness(new PropertyParser(tokens).fairness(keyword)));
            case "disconnect" -> List.of(new Member.Disconnection(new Member.Connection(source(), tokens.reference())));
            case "invariant" -> List.of(new Member.Invariant(nameBefore(":"), new ExpressionParser(tokens).formula()));
            default -> throw new IllegalArgumentException(keyword);
        };
    }

    private List<Member> removals() {
        if (tokens.accept("invariant")) {
            return tokens.separated(",", () -> new Member.InvariantRemoval(tokens.name()));
        }
        if (PropertyParser.atMember(tokens) && tokens.accept("property")) {
            return tokens.separated(",", () -> new Member.PropertyRemoval(tokens.name()));
        }
        return tokens.separated(",", () -> new Member.Removal(tokens.name()));
    }

    private List<Member> inputs() {
        boolean required = tokens.accept("required");
        if (required && tokens.at("condition")) {
            throw new ModelException(
                    tokens.location(), "only an event can be 'required', since a condition is never lost");
        }
        Member.Signal signal = signal();
        return tokens.separated(",", () -> new Member.Input(tokens.name(), signal, required));
    }

    private Member output() {
        return switch (signal()) {
            case EVENT -> new Member.EventOutput(nameBefore("="), tokens.separated("or", tokens::reference));
            case CONDITION -> new Member.ConditionOutput(nameBefore("="), new GuardParser(tokens).guard());
        };
    }

    private Member place() {
        Name name = tokens.name();
        return new Member.Place(
                name, tokens.accept("=") ? new NumberParser(tokens).number() : new Numeral(0, name.location()));
    }

    private List<Member> connections() {
        Reference source = source();
        return tokens.separated(",", () -> new Member.Connection(source, tokens.reference()));
    }

    private Reference source() {
        Reference source = tokens.reference();
        tokens.expect("->");
        return source;
    }

    private Member.Signal signal() {
        return tokens.expect("event", "condition").equals("event") ? Member.Signal.EVENT : Member.Signal.CONDITION;
    }

    private Name nameBefore(String sign) {
        Name name = tokens.name();
        tokens.expect(sign);
        return name;
    }
}
