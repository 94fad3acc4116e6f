package org.reachline.proof.cover;

import static java.util.Objects.requireNonNull;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Formula;

/** What one mode says of its packed markings and of their moves. One thread uses it at a time. */
final class ModeFormulas {
    final PackedFormula impossible;
    final PackedFormula mayBeFrozen;
    final PackedFormula[] facts;

    private final CoverMode mode;
    private final MarkingFields fields;
    private final SearchMeter meter;

    /** By port, where its event may come. */
    private final @Nullable PackedFormula[] arrivals;

    /** Where each option of an interface is enabled, and each switch surely open. */
    private final IdentityHashMap<Formula, PackedFormula> sure = new IdentityHashMap<>();

    ModeFormulas(CoverMode mode, MarkingFields fields, SearchMeter meter) {
        this.mode = mode;
        this.fields = fields;
        this.meter = meter;
        impossible = fields.compile(mode.impossible(), meter);
        mayBeFrozen = fields.compile(mode.mayBeFrozen(), meter);
        facts = mode.facts().stream().map(fact -> fields.compile(fact, meter)).toArray(PackedFormula[]::new);
        arrivals = new PackedFormula[mode.ports().size()];
    }

    /** Whether a move sends an event against an assumption. */
    boolean isBreach(CoverMove move, long[] marking) {
        for (int port : move.assumedPorts()) {
            PackedFormula allowed = arrivals[port];
            if (allowed == null) {
                allowed = fields.compile(
                        requireNonNull(mode.ports().get(port).assumption()).formula(), meter);
                arrivals[port] = allowed;
            }
            if (!allowed.holds(marking)) {
                return true;
            }
        }
        return false;
    }

    /** Whether every real state with a marking has that switch, or a step that starts as the move does once any place that it waits on has rested long enough. */
    boolean isSure(CoverMove move, long[] marking) {
        CoverSwitch change = move.change();
        if (change != null) {
            return holds(change.surelyOpen(), marking);
        }
        int ofInterface = move.option() - mode.transitions().size();
        return move.option() != CoverTransition.NO_OPTION
                && (ofInterface < 0 || holds(mode.options().get(ofInterface).enabled(), marking));
    }

    private boolean holds(Formula formula, long[] marking) {
        PackedFormula compiled = sure.get(formula);
        if (compiled == null) {
            compiled = fields.compile(formula, meter);
            sure.put(formula, compiled);
        }
        return compiled.holds(marking);
    }
}
