package org.reachline.cluster.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class TurnTakingStreamTest {
    @Test
    void aTurnIsHeldWhileWorkingButNotWhileSendingOrAfterAFailure() {
        Semaphore turns = new Semaphore(1);
        OutputStream hangingUp = new OutputStream() {
            @Override
            public void write(int oneByte) throws IOException {
                throw new IOException("free turns: " + turns.availablePermits());
            }
        };
        TurnTakingStream stream = new TurnTakingStream(hangingUp, turns);
        assertThat(turns.availablePermits()).isZero();
        assertThatThrownBy(() -> stream.write(1)).hasMessage("free turns: 1");
        stream.finish();
        assertThat(turns.availablePermits()).isOne();
    }
}
