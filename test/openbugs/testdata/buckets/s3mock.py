"""A read-only S3 server on loopback, over a folder."""
import http.server, os, re, threading, urllib.parse
def serve(root, prefix):
    class H(http.server.BaseHTTPRequestHandler):
        def log_message(self, *a): pass
        def out(self, status, body, **more):
            self.send_response(status); self.send_header("Content-Length", len(body))
            self.send_header("Last-Modified", "Sat, 09 Jan 2027 00:00:00 GMT"); self.send_header("ETag", '"x"')
            for k, v in more.items(): self.send_header(k.replace("_", "-"), v)
            self.end_headers(); self.wfile.write(body)
        def do_GET(self):
            u = urllib.parse.urlparse(self.path); q = dict(urllib.parse.parse_qsl(u.query))
            if "list-type" in q:
                p = q.get("prefix", ""); d = f"{root}/{p}"
                rows = [f"<CommonPrefixes><Prefix>{p}{n}/</Prefix></CommonPrefixes>" if os.path.isdir(d + n) else f"<Contents><Key>{p}{n}</Key></Contents>" for n in (sorted(os.listdir(d)) if os.path.isdir(d) else [])]
                return self.out(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(rows)}</ListBucketResult>".encode())
            path = root + u.path[len("/history"):]
            if not os.path.isfile(path): return self.out(404, b"<Error><Code>NoSuchKey</Code></Error>")
            data = open(path, "rb").read(); a, b = re.match(r"bytes=(\d*)-(\d*)", self.headers.get("Range", "bytes=0-")).groups()
            first = int(a) if a else max(0, len(data) - int(b)); part = data[first:int(b) + 1 if a and b else None]
            self.out(206, part, Content_Range=f"bytes {first}-{first + len(part) - 1}/{len(data)}")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), H)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="testtest", AWS_EC2_METADATA_DISABLED="true")
    return f"s3://history/{prefix}?endpoint=http://127.0.0.1:{server.server_port}&region=us-east-1"
