package org.reachline.tools.translate;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.Formula;

/** The expressions and statements of a peer's language. Place number n is the variable {@code pn}. */
enum PeerSyntax {
    PROMELA("(%s -> %s : %s)", "if :: %s -> %s :: else -> skip fi", "%s=%s", "assert(%1$s+%2$s<256);%1$s=%1$s+%2$s"),
    TCHECKER("(if %s then %s else %s)", "if %s then %s end", "local %s=%s", "%1$s=%1$s+%2$s");

    private final String choice;
    private final String guarded;
    private final String temporary;
    private final String addition;

    PeerSyntax(String choice, String guarded, String temporary, String addition) {
        this.choice = choice;
        this.guarded = guarded;
        this.temporary = temporary;
        this.addition = addition;
    }

    String add(int place, int tokens) {
        return addition.formatted("p" + place, tokens);
    }

    String choice(String condition, String then, String otherwise) {
        return choice.formatted(condition, then, otherwise);
    }

    String guarded(String condition, Iterable<String> statements) {
        return guarded.formatted(condition, String.join(";", statements));
    }

    /** Returns the statement that keeps a condition's value until the end of the step. */
    String flag(String name, String condition) {
        return temporary.formatted(name, choice(condition, "1", "0"));
    }

    String not(String condition) {
        return choice(condition, "0", "1");
    }

    String all(List<String> conditions) {
        return conditions.isEmpty() ? "1" : String.join("&&", conditions);
    }

    /** TChecker has no "or", so this is a chain of choices. */
    String any(List<String> conditions) {
        String rest = "0";
        for (String condition : conditions.reversed()) {
            rest = choice(condition, "1", rest);
        }
        return rest;
    }

    String of(Formula formula) {
        return switch (formula) {
            case Formula.Not not -> not(of(not.operand()));
            case Formula.And and -> all(and.operands().stream().map(this::of).toList());
            case Formula.Or or -> any(or.operands().stream().map(this::of).toList());
            case Formula.Comparison test -> sum(test.left()) + sign(test.relation()) + sum(test.right());
        };
    }

    private static String sum(Formula.Sum sum) {
        List<String> terms =
                new ArrayList<>(sum.places().stream().map(place -> "p" + place).toList());
        if (terms.isEmpty() || sum.constant() != 0) {
            terms.add(String.valueOf(sum.constant()));
        }
        return String.join("+", terms);
    }

    private static String sign(Formula.Relation relation) {
        return switch (relation) {
            case LESS -> "<";
            case AT_MOST -> "<=";
            case EQUAL -> "==";
            case UNEQUAL -> "!=";
            case AT_LEAST -> ">=";
            case GREATER -> ">";
        };
    }
}
