package org.reachline.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.decide.EndSearch;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.testing.Models;

final class EndSearchTest {
    @Test
    void theManyEdgesOfALongWindowHoldOneTarget() {
        Interpreter interpreter = new Interpreter(Models.parse("""
                module Oven { place cooling = 1, open  anytime transition unload : cooling[0, 500000] -> open }
                configuration Run { instance oven : Oven }
                configuration Off { }
                initial Run
                switch shut_down : Run -> Off
                """));
        EndSearch search =
                new EndSearch(interpreter, configuration -> configuration == 1, new SearchBudget(EndSearch.MOST_WORK));

        assertThat(search.mayMissAllEnds(interpreter.initial())).isFalse();
    }
}
