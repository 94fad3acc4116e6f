package org.reachline.check.job;

import java.util.Optional;
import org.reachline.check.Undecided;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;

/**
 * A built-in property or a denied kind of warning that is neither known to fail nor to hold in one configuration.
 */
record UndecidedProperty(Allowance what, int configuration) {
    Claim.Fault fault() {
        return switch (what) {
            case NO_TIME_LOCK -> Claim.Fault.TIME_LOCK;
            case NO_STANDSTILL -> Claim.Fault.STANDSTILL;
            case ZERO_TIME_CYCLE -> Claim.Fault.ZERO_TIME_CYCLE;
            default -> throw new IllegalStateException("the count decides " + what.word());
        };
    }

    /** Returns nothing if the model accepts the doubt. The cause says why it remains. */
    Optional<Undecided> unlessRuled(ParsedModel parsed, String cause) {
        Configuration net = parsed.model().configurations().get(configuration);
        if (what == Allowance.NO_TIME_LOCK && parsed.findingRules().allows(Allowance.TIME_LOCK_UNDECIDED, net.name())) {
            return Optional.empty();
        }
        return Optional.of(new Undecided(
                what.word(),
                net.name(),
                net.location(),
                "%s; write 'allow %s in %s' to pass without it".formatted(cause, what.word(), net.name())));
    }
}
