package org.reachline.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.reachline.model.Claim;
import org.reachline.model.StateFormula;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.testing.Models;

class SliceWaitsTest {
    /** Without the valve, the cylinder's timer runs independently of that of the sequence. */
    @Test
    void aResponseIsProvedOnItsModulesAlthoughSomeOfThemHaveFarMoreStatesThanAll() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Sequence { input condition out, home  output condition push = advancing or pressing
                  place idle = 1, advancing, pressing, returning
                  transition begin : idle[1, 1] -> advancing  transition arrive : advancing -> pressing when out
                  transition lift : pressing[200, 200] -> returning  transition end : returning -> idle when home }
                module Valve { input condition coil  output condition air = open  place shut = 1, open
                  transition opens : shut -> open when coil  transition shuts : open -> shut when not coil }
                module Cylinder { input condition air  output condition out = extended  output condition home = retracted
                  place retracted = 1, extending, extended, retracting
                  transition extend : retracted -> extending when air  transition reach : extending[200, 210] -> extended
                  transition retract : extended -> retracting when not air  transition settle : retracting[200, 210] -> retracted }
                configuration Line { instance s : Sequence  instance v : Valve  instance c : Cylinder
                  connect s.push -> v.coil  connect v.air -> c.air  connect c.out -> s.out  connect c.home -> s.home }
                property cycle : s.advancing leads to s.idle within 700"""));
        Claim.LeadsTo claim = (Claim.LeadsTo) parsed.properties().getFirst().claim();
        StateFormula.Marking trigger = (StateFormula.Marking) claim.trigger();
        StateFormula.Marking response = (StateFormula.Marking) claim.response();
        SearchBudget budget = new SearchBudget(20_000_000);
        Function<ModelSlice, SliceWaits> listing =
                slice -> new SliceWaits(slice, List.of(0), trigger, response, MoveFilter.ALL, budget);

        SliceWaits waits = listing.apply(ModelSlice.of(parsed.model(), List.of(trigger, response), budget));
        while (!waits.endWithin(claim.limit())) {
            waits = listing.apply(waits.widerSlice().orElseThrow());
        }

        assertThat(waits.longest(_ -> true)).isEqualTo(620);
        assertThat(waits.endWithin(619)).isFalse();
    }
}
