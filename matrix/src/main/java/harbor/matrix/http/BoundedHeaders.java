package harbor.matrix.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/**
 * A request's headers or trailers, bounded in number. The decoder bounds only their bytes, and a
 * header of four bytes takes a hundred in memory.
 */
final class BoundedHeaders extends DefaultHttpHeaders {
  static final HttpHeadersFactory FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new BoundedHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return newHeaders();
        }
      };

  private BoundedHeaders() {
    super(
        DefaultHttpHeadersFactory.headersFactory().getNameValidator(),
        DefaultHttpHeadersFactory.headersFactory().getValueValidator());
  }

  @Override
  public HttpHeaders add(CharSequence name, Object value) {
    if (size() >= HttpLimits.HEADERS_MAX) throw new TooLongHttpHeaderException("too many headers");
    return super.add(name, value);
  }
}
