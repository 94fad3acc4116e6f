package org.reachline.proof.bottom;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;
import org.sat4j.core.VecInt;
import org.sat4j.minisat.SolverFactory;
import org.sat4j.minisat.core.ICDCL;
import org.sat4j.minisat.orders.NegativeLiteralSelectionStrategy;
import org.sat4j.minisat.orders.RSATPhaseSelectionStrategy;
import org.sat4j.specs.ContradictionException;
import org.sat4j.specs.IConstr;
import org.sat4j.specs.ISolverService;
import org.sat4j.specs.IVecInt;
import org.sat4j.specs.SearchListenerAdapter;
import org.sat4j.specs.TimeoutException;

/** A SAT solver that pays a {@link SolverMeter}. A literal is a variable's number or its negative. Not thread-safe. */
final class Solver {
    private static final int BYTES_PER_VARIABLE = 200;
    private static final int WORK_PER_CLAUSE = 10;
    private static final int WORK_PER_CONFLICT = 500;

    /** A variable that is true. */
    final int truth;

    private final ICDCL<?> sat = SolverFactory.newMiniLearningHeap();
    private final SolverMeter meter;
    private int variables;
    private boolean contradictory;

    Solver(SolverMeter meter) {
        this.meter = meter;
        sat.getOrder().setPhaseSelectionStrategy(new RSATPhaseSelectionStrategy());
        // A limit in seconds would start a thread for each question.
        sat.setTimeoutOnConflicts(Integer.MAX_VALUE);
        sat.setSearchListener(new SearchListenerAdapter<ISolverService>() {
            @Override
            public void conflictFound(IConstr conflict, int level, int trailLength) {
                meter.spend(WORK_PER_CONFLICT);
            }
        });
        truth = newVariable();
        add(truth);
    }

    /** Has its solutions make few variables true. */
    void preferFalse() {
        sat.getOrder().setPhaseSelectionStrategy(new NegativeLiteralSelectionStrategy());
    }

    int newVariable() {
        meter.keep(BYTES_PER_VARIABLE);
        variables++;
        return sat.nextFreeVarId(true);
    }

    int[] newVariables(int count) {
        return IntStream.range(0, count).map(_ -> newVariable()).toArray();
    }

    void add(int... clause) {
        meter.spend(WORK_PER_CLAUSE + clause.length);
        meter.keep(SolverMeter.BYTES_PER_CLAUSE + (long) Integer.BYTES * clause.length);
        try {
            sat.addClause(new VecInt(clause.clone()));
        } catch (ContradictionException _) {
            contradictory = true;
        }
    }

    /** Adds the clause of some literals and some more. */
    void add(IntStream some, int... more) {
        add(IntStream.concat(some, IntStream.of(more)).toArray());
    }

    /** Returns a literal that is true just if all of some are, or any. */
    int join(boolean needsAll, int... operands) {
        if (operands.length <= 1) {
            return operands.length == 1 ? operands[0] : needsAll ? truth : -truth;
        }
        int sign = needsAll ? 1 : -1;
        int all = newVariable();
        IntStream.of(operands).forEach(operand -> add(-all, sign * operand));
        add(IntStream.of(operands).map(operand -> -sign * operand), all);
        return sign * all;
    }

    boolean isSatisfiable(IntList assumptions) {
        meter.spend(variables);
        try {
            return !contradictory && sat.isSatisfiable(new VecInt(assumptions.toIntArray()), true);
        } catch (TimeoutException _) {
            throw SolverMeter.overBudget();
        }
    }

    /** Tells the last solution. */
    boolean holds(int literal) {
        return sat.model(Math.abs(literal)) == literal > 0;
    }

    /** Takes the assumptions that have just had no solution. Returns some that have none either, and of which none can be left out. */
    IntList core(IntList assumptions) {
        IntList core = hinted(assumptions);
        for (int assumed : core.toIntArray()) {
            IntList fewer = new IntArrayList(core);
            if (fewer.rem(assumed) && !isSatisfiable(fewer)) {
                core = hinted(fewer);
            }
        }
        return core;
    }

    /** The solver's hint is checked, so that a proof rests only on its plain answers. */
    private IntList hinted(IntList assumptions) {
        IVecInt hint = contradictory ? null : sat.unsatExplanation();
        IntList fewer = new IntArrayList();
        if (hint != null) {
            assumptions.intStream().filter(hint::contains).forEach(fewer::add);
        }
        return fewer.size() == assumptions.size() || isSatisfiable(fewer) ? assumptions : fewer;
    }
}
