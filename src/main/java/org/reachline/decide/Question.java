package org.reachline.decide;

import java.util.Objects;
import org.reachline.model.Formula;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.language.text.UnkeptInstance;

/**
 * One thing that a check judges. Each is a claim about all reachable states: a proof passes it, and a real run fails it.
 * Configurations are given by their indexes in the model. The words have the meaning of {@code docs/language.md}.
 */
public sealed interface Question {
    /** A question about the states of one configuration. It holds if that is never entered. */
    sealed interface Local extends Question {
        int configuration();
    }

    /** The configuration's invariant of this index holds in all its states. */
    record InvariantHolds(int configuration, int index) implements Local {}

    /** No state is a deadlock. It is asked of a {@link ModelQuestions#isPlannedEnd planned end} too, where a failure is no finding. */
    record NoDeadlock(int configuration) implements Local {}

    /** No state is a standstill, unless every path from it leads to a {@link ModelQuestions#isPlannedEnd planned end}. */
    record NoStandstill(int configuration) implements Local {}

    /** From every state, steps alone can let time pass again. */
    record NoTimeLock(int configuration) implements Local {}

    /** No step sends the event without its receiver acting on it. A run that fails it ends with such a step. */
    record NoLostEvent(RequiredEvent event) implements Local {
        @Override
        public int configuration() {
            return event.configuration();
        }
    }

    /** A {@code keep all} switch loses nothing: {@link KeepLoss#harmless} holds in all states of its source. */
    record NoKeepLoss(KeepLoss loss) implements Local {
        @Override
        public int configuration() {
            return loss.change().source();
        }

        /** A switch's guard may be far too large to hash. */
        @Override
        public int hashCode() {
            return Objects.hash(loss.change().name(), configuration());
        }
    }

    /** No run enters the configuration. {@link Board#sawEntered} refutes it, which is the usual answer and no finding. */
    record NeverEntered(int configuration) implements Local {}

    /**
     * The claim of a property holds. {@code fair_path_exists} is one of them.
     *
     * @param index its place in {@link ModelQuestions#properties}, where {@link ModelQuestions#claim} finds it
     */
    record PropertyHolds(int index) implements Question {}

    /**
     * The property's trigger, or the premise of its {@code implies}, never comes. {@link Board#sawTrigger} refutes it. If it is
     * passed, the property is vacuous.
     */
    record NeverTriggered(int index) implements Question {}

    /** For the warning {@code not_kept}: the formula holds in all states of the switch's source. */
    record NothingToKeep(UnkeptInstance instance, Formula harmless) implements Local {
        @Override
        public int configuration() {
            return instance.change().source();
        }

        @Override
        public int hashCode() {
            return Objects.hash(instance.change().name(), configuration(), instance.firstPlace());
        }
    }

    /** For the warning {@code switch_only}: there is no state that only a switch can leave, and in which no urgent one is open. */
    record NoSwitchOnlyState(int configuration) implements Local {}

    /** For the warning {@code zero_time_cycle}: steps cannot repeat for ever while no time can pass. A run that fails it ends in that loop. */
    record NoZeroTimeCycle(int configuration) implements Local {}
}
