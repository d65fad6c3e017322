"""A proxy to a gateway that passes reads on, and keeps every payment in a file, held.N, for late delivery. Usage: late.py PORT GATEWAY"""
import http.server, sys, time, urllib.error, urllib.request

class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        try:
            reply = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(sys.argv[2] + self.path, headers=dict(self.headers)))
        except urllib.error.HTTPError as error:
            reply = error
        body = reply.read()
        self.send_response(reply.status)
        for name, value in reply.headers.items():
            if name.lower() not in ("transfer-encoding", "connection", "date"):
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self):
        with open(f"held.{time.time_ns()}", "wb") as file:
            file.write(self.rfile.read(int(self.headers["Content-Length"])))
        with open("type", "w") as file:
            file.write(self.headers["Content-Type"])
        self.close_connection = True

    def log_message(self, *_):
        pass

http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Proxy).serve_forever()
