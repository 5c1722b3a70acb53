# Three servers on one machine, to try Tessera or to develop against it. See docs/containers.md.
name: tessera

x-server: &server
  image: ${TESSERA_IMAGE:?name the image that release/image has made}
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  # Netty unpacks its native transport here.
  tmpfs: ["/tmp:exec,mode=1777"]
  secrets: [secret]
  # The heap and the lanes follow these.
  mem_limit: 2g
  cpus: 2
  ulimits: {nofile: 131072}
  restart: unless-stopped
  stop_grace_period: 70s
  healthcheck:
    test: [CMD, bash, -c, "exec 3<>/dev/tcp/127.0.0.1/7400 && printf 'GET /readyz HTTP/1.0\\r\\n\\r\\n' >&3 && grep -q '^HTTP/1.1 200' <&3"]
    interval: 5s
    timeout: 5s

x-settings: &settings
  TESSERA_SEEDS: s1:7400,s2:7400,s3:7400
  TESSERA_SECRET_FILE: /run/secrets/secret
  # Its folder is mounted, since a mounted file would not show one that an editor has replaced.
  TESSERA_POLICY: /etc/tessera/policy/policy.json
  TESSERA_URL: http://127.0.0.1:7400
  # The ports are published on loopback alone. Give the servers TLS before you change that.
  TESSERA_ALLOW_PLAINTEXT: "true"

services:
  s1:
    <<: *server
    environment: {<<: *settings, TESSERA_NAME: s1, TESSERA_ADVERTISE: "s1:7400"}
    ports: ["127.0.0.1:7401:7400"]
    volumes: ["s1:/var/lib/tessera", "s1-pin:/var/lib/tessera-pin", "./policy:/etc/tessera/policy:ro"]
  s2:
    <<: *server
    environment: {<<: *settings, TESSERA_NAME: s2, TESSERA_ADVERTISE: "s2:7400"}
    ports: ["127.0.0.1:7402:7400"]
    volumes: ["s2:/var/lib/tessera", "s2-pin:/var/lib/tessera-pin", "./policy:/etc/tessera/policy:ro"]
  s3:
    <<: *server
    environment: {<<: *settings, TESSERA_NAME: s3, TESSERA_ADVERTISE: "s3:7400"}
    ports: ["127.0.0.1:7403:7400"]
    volumes: ["s3:/var/lib/tessera", "s3-pin:/var/lib/tessera-pin", "./policy:/etc/tessera/policy:ro"]

volumes: {s1: {}, s2: {}, s3: {}, s1-pin: {}, s2-pin: {}, s3-pin: {}}

secrets:
  secret: {file: ./secret}
