package org.reachline.platform.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Proves to each end of a link that the other knows the secret, and that the acceptor is the node that was meant.
 *
 * <p>Each end sends a greeting with a fresh nonce, and then signs both nonces, its role and the acceptor's name. A
 * proof is thus useless on any other link. Once the other's proof is right, this handler leaves the pipeline and
 * announces {@link Event#PROVEN}. Until then it holds no more than one read's bytes. Runs on the I/O thread.
 */
final class Handshake extends ByteToMessageDecoder {
    enum Role {
        DIALER,
        ACCEPTOR
    }

    enum Event {
        PROVEN
    }

    private static final int VERSION = 8;
    private static final String PRODUCT = "reachline/";

    /** Ends with the version of the wire format. */
    private static final byte[] PROTOCOL = (PRODUCT + VERSION + "\n").getBytes(UTF_8);

    private static final int NONCE_BYTES = 16;
    private static final int PROOF_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Credentials credentials;
    private final Role role;
    private final String acceptorName;
    private final byte[] nonce = new byte[NONCE_BYTES];
    private byte @Nullable [] expectedProof;

    Handshake(Credentials credentials, Role role, String acceptorName) {
        this.credentials = credentials;
        this.role = role;
        this.acceptorName = acceptorName;
        RANDOM.nextBytes(nonce);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (role == Role.DIALER) {
            send(context, Bytes.concat(PROTOCOL, nonce));
        }
        context.fireChannelActive();
    }

    /** An acceptor answers a greeting of another version by closing the link. */
    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        if (role == Role.DIALER && expectedProof == null) {
            context.fireExceptionCaught(new OtherProtocolException(
                    "the other end closed it without a greeting, as a node of another release does"));
        }
        super.channelInactive(context);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws IOException {
        if (expectedProof == null) {
            requireNode(input);
            if (input.isReadable(PROTOCOL.length + NONCE_BYTES)) {
                expect(
                        input,
                        PROTOCOL,
                        () -> new OtherProtocolException(
                                "the other end does not speak this version of the node protocol"));
                answerGreeting(context, take(input, NONCE_BYTES));
            }
        } else if (input.isReadable(PROOF_BYTES)) {
            expect(
                    input,
                    expectedProof,
                    () -> new IOException(
                            "the other end has another secret, or the link reached another node than " + acceptorName));
            context.fireUserEventTriggered(Event.PROVEN);
            context.pipeline().remove(this);
        }
    }

    /** No release has sent anything before its greeting, so other bytes show another program, however few they are. */
    private void requireNode(ByteBuf input) throws IOException {
        int length = Math.min(input.readableBytes(), PRODUCT.length());
        if (role == Role.DIALER && !PRODUCT.startsWith(input.toString(input.readerIndex(), length, ISO_8859_1))) {
            input.skipBytes(input.readableBytes());
            throw new IOException("the other end is no Reachline node");
        }
    }

    private void answerGreeting(ChannelHandlerContext context, byte[] otherNonce) {
        if (role == Role.DIALER) {
            byte[] nonces = Bytes.concat(nonce, otherNonce);
            send(context, proof(Role.DIALER, nonces));
            expectedProof = proof(Role.ACCEPTOR, nonces);
        } else {
            byte[] nonces = Bytes.concat(otherNonce, nonce);
            send(context, Bytes.concat(PROTOCOL, nonce, proof(Role.ACCEPTOR, nonces)));
            expectedProof = proof(Role.DIALER, nonces);
        }
    }

    private byte[] proof(Role prover, byte[] nonces) {
        return credentials.sign(Bytes.concat(nonces, (prover + " " + acceptorName).getBytes(UTF_8)));
    }

    private static void expect(ByteBuf input, byte[] expected, Supplier<IOException> complaint) throws IOException {
        if (!MessageDigest.isEqual(take(input, expected.length), expected)) {
            input.skipBytes(input.readableBytes());
            throw complaint.get();
        }
    }

    private static byte[] take(ByteBuf input, int length) {
        byte[] bytes = new byte[length];
        input.readBytes(bytes);
        return bytes;
    }

    private static void send(ChannelHandlerContext context, byte[] bytes) {
        var _ = context.writeAndFlush(Unpooled.wrappedBuffer(bytes), context.voidPromise());
    }
}
