package org.reachline.catalog.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.testing.MemoryNetwork.peer;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.protocol.Group;

class TicketTest {
    /** Among five, a member can be admitted without this one's hearing of it. */
    @Test
    void noTicketOutlastsAChangeOfMembersThatIsUndone() {
        Group three = new Group(List.of(peer("a"), peer("b"), peer("c")));
        Guard guard = new Guard(1);
        long ticket = guard.ticketAmong(three);
        assertThat(guard.ticketAmong(three)).isEqualTo(ticket);

        guard.ticketAmong(three.with(peer("d")).with(peer("e")));

        assertThat(guard.ticketAmong(three)).isNotEqualTo(ticket);
    }
}
